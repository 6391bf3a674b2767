# A stopped job on a silent platform was decided after its deadline

**Found by** an independent test of the core, as a regression of [pending stops](bug-cut-overtakes-job-end.md).

**Symptom.** A cut stopped a job with `forbid_suspension`, and its platform was partitioned. The task stayed accepted and suspended, and was rejected only after its deadline.

**Cause.** An accepted task with a pending stop had no timer. It relied on the loss of its cell, which takes 15 minutes if the whole platform is silent. The earlier recovery of such jobs needs 8 s of silence and free load.

**Fix.** The task keeps both timers of a waiter. Once its cell is unreachable, a retry fences it if the planner can nominate another cell, by a preemption too. Otherwise the cell may answer until 3 s before the deadline, when the task is rejected.

**Cost.** The restart needs 3 s of slack, the time until a cell counts as unreachable. A job that exited before the partition repeats its work, or loses its result with the rejection.

**Test.** `planner.TestStoppedJobOnSilentPlatformIsDecidedInTime`.
