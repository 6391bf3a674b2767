# A task whose exit was credited late could not be requeued

**Found by** an independent test of the whole system.

**Symptom.** After an outage longer than the task retention, `GetTask` showed a failed task and `RequeueTask` answered `not_found`.

**Cause.** The requeue counted the retention from the time of the exit, and the store from its commit.

**Fix.** Both use `Cutoffs.HasExpired`, which counts from the commit by `Task.finish_delay`.

**Cost.** One field of a finished task.

**Test.** `store.TestRetentionCountsFromTheCommitOfALateExit`.
