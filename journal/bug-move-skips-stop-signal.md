# A drain moved a job without its stop signal, or too late for its deadline

**Found by** an independent test of moves, as `move-skips-stop-signal` and `drain-costs-deadline`.

**Symptom.** A job whose slack was less than the wire time of its declared state got no signal, and repeated all its work.
One with slightly more slack was signalled, waited for twice the wire time, and was rejected. Both would have finished in place.

**Cause.** The grace period was shortened to nothing, although the planner assumed that the job would save. A drain did not compare the transfer with the slack.

**Fix.** A drain leaves a covered job in place if its slack is less than three wire times and its grace period, of which at most 2 s count.
Any move of a job that saves only on its signal keeps the grace time that it reserves on the target, which is at most half of the slack.

**Cost.** A drain waits until such a job has finished.

**Tests.** `TestDrainLeavesAJobWhoseDeadlineAllowsNoSignalledMove` and `TestMoveFromDegradedCellKeepsTheGracePeriodThatItReserves`.
