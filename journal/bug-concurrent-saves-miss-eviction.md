# Concurrent saves outlasted their eviction

**Found by** an independent test of the planner's fixes.

**Symptom.** A critical task with hours of slack evicted eight jobs after the save time of one, and seven lost their state.

**Cause.** The save time counted only the job's own bytes, although the saves of a platform share its backplane.

**Fix.** The planner sums by cell the states that await a planned fence. A save time covers the sum over the platform, and the victims of the plan.

**Cost.** The evicting task starts later. The sum ignores when each fence is due, so a save may begin earlier than necessary.

**Tests.** `TestSaveTimeCoversAllVictimsThatShareABackplane` in `planner`.
