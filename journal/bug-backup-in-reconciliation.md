# A backup from a reconciliation was restored wrongly

**Found by** an independent test of notices.

**How it showed.** A backup was taken before `finish`, and restored. A program that had failed after its requeue ran a third time.
Tasks that were submitted during the first reconciliation lost later cancellations and requeues.

**Cause.** The second restore took every sequence since the first backup as lost. It thus repeated a requeue that the backup
contained, and took the ids of the backup's newest tasks for those of unknown ones.

**Fix.** A restore records which sequences such a backup has, and skips the requeues whose notices it had recorded. Starting from the second backup's
sequence alone would lose the notices of the cells that had sent no inventory by then.

**Tests.** `TestRestoreOfABackupFromAReconciliationRepeatsARequeueOnce` and `TestRestoreKeepsTheChangesToTasksThatWereSubmittedInAReconciliation`.
