# An interrupted cancellation spared a requeued task

**Found by** an independent test of the fixes of the clients and of revocation.

**How it showed.** Tasks were requeued before the cancellation, and started during their shard's failover. They kept running.

**Cause.** The delivered [intent](bug-interrupted-cancellation.md) took the time of a task's latest decision for that of its requeue.

**Fix.** From version 3 on, a task records `requeued_at`.

**Test.** `TestLateCancellationGoesByTheTimeOfARequeue`.
