# A stop reserve defers the next task as unlikely

**Found by** an independent test of quotas and overruns. It is open, as `stop-reserve-defers-next-task`.

**Symptom.** A task that must start during another job's stop reserve is deferred as unlikely, and then runs in time because that job exits.

**Cause.** The reserve is part of the reservation, which estimates treat as certain.

**Fix.** None was attempted. A booking within the reserve would take the grace period that it guarantees.

**Test.** `planner.TestStopReserveLeavesTheNextTaskLikely`, an expected failure.
