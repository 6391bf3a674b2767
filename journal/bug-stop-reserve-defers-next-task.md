# A stop reserve defers the next task as unlikely

**Found by** an independent test of quotas and overruns.

**Symptom.** A task that must start during another job's stop reserve is deferred as unlikely, and then runs in time because that job exits.

**Cause.** The reserve is part of the reservation, which estimates treat as certain.

**Fix.** The plans, the estimate of a wait for quota and the quota's backfill count a reservation until `computeExpectedEnd`, where its stop reserve begins. The timeline keeps the reserve, since a booking within it would take the grace period.

**Cost.** The next task has an estimate and no reserved window. That estimate is early if the job does overrun.

**Tests.** `planner.TestStopReserveLeavesTheNextTaskLikely` and `TestTaskThatMustStartBeforeAStopReserveIsUnlikely`.
