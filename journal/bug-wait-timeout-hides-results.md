# A wait's timeout hid the results that it had

**Found by** an independent test of the operator's tools.

**Symptom.** A wait for several tasks that timed out showed no result, even of the tasks that had finished. In Go and on the command line it also timed out although all had finished, if a failed task's shard was down.

**Cause.** Every error discarded the states that the wait had seen. The [second read of failed tasks](bug-wait-misses-late-requeue.md) retried until the context ended, and then returned that as the wait's error.

**Fix.** The second read lasts at most the retry timeout, and cannot fail the wait. With an error, `WaitMany` returns the last states, and Python's `WaitTimeoutError` carries them. `task wait` prints the finished tasks, and `task submit --wait` prints the last states in place of the submitted ones.

**Cost.** A wait that ends during the second read can return a failure that has just been requeued, as it does when that shard stays down.

**Tests.** `TestWaitReturnsAFailureWhoseShardIsDown`, `TestWaitThatEndsEarlyReturnsTheStatesThatItHasSeen`, `testBulkSubmit` and `test_late_requeue.py`.
