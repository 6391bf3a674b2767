# An interrupted cancellation skipped a shard

**Found by** an independent test of the clients.

**How it showed.** Ctrl-C during the failover of one shard left 8 of 20 tasks uncancelled.

**Cause.** Each shard commits separately, and only the client's retry reached one that had failed.

**Fix.** From version 3 on, shard 0 first stores an intent, and its leader delivers any that is older than 0.5 s. Retrying in the background was rejected: it ends with the server, and could cancel later tasks. A delivered intent has the time of its request, and spares tasks that were submitted or requeued after that; a retry of the call removes this bound. With several shards a cancellation costs two more commits. A task can still start on a shard that the cancellation has not reached yet, and is cancelled when it does.

**Test.** `TestInterruptedCancellationReachesEveryShard`, `TestLateCancellationSparesLaterTasksUntilItsCallArrives`.
