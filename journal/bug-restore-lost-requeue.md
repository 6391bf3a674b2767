# A restore lost the data of a requeued task

**Found by** an independent test of operations.

**How it showed.** A task failed before the backup, and was requeued after it. Every output then gave `data_loss`.

**Cause.** Only live tasks adopted versions, and the cells had replaced the version that the backup named.

**Fix.** A version from a later epoch than a failed or rejected task's last shows a requeue, which the shard repeats. Changes that the
requeue made to the spec are lost. Each version that the ledger lacks costs one read of the store.

**Test.** `TestRestoreRepeatsALostRequeue`.
