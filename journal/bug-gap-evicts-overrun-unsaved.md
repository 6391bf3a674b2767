# An overrun lost its quota and its work near a gap

**Found by** an [audit on real processes](audit-of-0.3.0.md), twice, as `gap-evicts-overrun-unsaved`. Those two runs left no trace, so the causes are from reading, and each was reproduced in the planner.

**Cause.** A task that takes the quota of a lease waits for that job's save time. But only the servers begin a save, and neither the wait nor the signal looked at the link plan.
A save that fell into a gap never began, and a job with `forbid_suspension` ended with its lease.

**Fix.** If the gap begins within the save time, the task waits until after the next contact, as far as its slack allows. If the lease ends in a later gap, its job gets the signal before that gap.

**Cost.** Such a task can wait for a whole gap, during which the job would have used the quota anyway. A quota that is lowered during a gap still stops the job unsaved.

**Tests.** `TestTaskThatTakesTheQuotaOfALeaseAwaitsItsSaveAfterAGap` and `TestLeaseThatEndsInAGapSavesBeforeIt`.
