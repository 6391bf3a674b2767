# An overrunning job kept a waiter from reserving, and tasks were rejected

**Found by** an independent test of the fixes for overruns.

**Symptom.** A task with a window 30 s ahead was rejected when a later task took its quota or its cell. A small batch task was rejected although its quota was free.

**Cause.** [A fix for distant windows](bug-distant-window-takes-quota-at-extension-end.md) returned the quota to a suspended overrun. The waiter stayed in the quota's queue, without a reservation, until 500 ms before its window.

**Fix.** That fix is undone.

**Cost.** Its bug is open again. A waiter still [has no reservation](bug-distant-window-stops-overrun.md) until the job's extension ends, or behind a job with `forbid_suspension`.

**Test.** `TestOverrunDoesNotExposeAWaiterToLaterTasks`.
