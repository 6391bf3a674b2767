# A restore lost the data of a requeued task

**Found by** an independent test of operations.

**How it showed.** A task failed before the backup, and was requeued after it. Every output then gave `data_loss`.

**Cause.** Only live tasks adopted versions, and the cells had replaced the version that the backup named.

**Fix.** A version from a later epoch than a failed or rejected task's last shows a requeue, which the shard repeats. Changes that the
requeue made to the spec return with its [notice](bug-restore-loses-task-changes.md). Each version that the ledger lacks costs one read of the store.

**Test.** `TestRestoreRepeatsALostRequeue`.

**Further cases.** An independent test of the operator's tools found three more.

- The retention of the earlier failure had passed at the restore, so no record was left to requeue. A restore now pauses expiry until it finishes, or for a day
  (`TestFinishedTaskOfTheBackupExpiresOnlyAfterTheReconciliation`).
- The requeued task was rejected for the backup's quota before it had adopted its success. Neither a quota nor a rating now rejects a task that may adopt data
  (`TestRestoredTaskIsNotRejectedForTheBackupsQuotaBeforeItAdoptsItsResult`).
- The backup's last decision was stored under its raised version, and a history without version 1 reads as expired. The transaction now carries the
  original in a field that an earlier release ignores (`TestRepeatedRequeueSupersedesTheBackupsDecision`).
