# Grace periods in sequence outlasted a maintenance drain

**Found by** an independent test of the planner's fixes.

**Symptom.** Of 20 jobs with a stop signal, four were signalled too late, lost their power, and restarted without their state.

**Cause.** The drain's lead allows for one grace period. The pipeline admits 3 to 64 moves, and each held its slot throughout its grace period.

**Fix.** In a maintenance drain, a move with a grace period neither waits for a slot nor holds one during that period. A lead of one period for each round would instead have drained a full cell hours early.

**Cost.** A platform can have more than 64 moves at once, and their saves share the backplane. Other drains have no end time, and still run in rounds.

**Test.** `TestGracePeriodsBeforeAMaintenanceRunConcurrentlyAndBlockNoOtherMove` in `planner`.
