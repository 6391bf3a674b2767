# A restore retried a final failure, and lost its outputs

**Found by.** The simulation, in seed 609 of `TestRestoreWorkload`.

**How it showed.** A job failed in its first of two attempts. An update had shortened its deadline, so the failure was final, and its outputs committed. A restore from an earlier backup
started the job again from nothing, without those outputs.

**Cause.** No cell had returned the update, so the restore classified the exit as one to retry. Evidence of an acknowledgement overrides that: the job's cell keeps the version that a failure
repeats until it learns of one. But the restore looked for that evidence only in three copies, which was its way to know that the job's cell is among the holders. A rollback had taken one copy.

**Fix.** Two copies suffice if one is on the cell that ran the job. The backup's record of the instance names that cell, or else the boot ID in the result's ancestry does.

**Limit.** An instance that began after the backup, on an agent that has restarted since, still needs three copies. If the job's cell has lost the earlier version to corruption instead,
the task fails with its outputs where it could have been retried, as it already did with three copies.

**Tests.** `TestRestoreKeepsAFailureWhoseOwnCellHasDeletedItsResumePoint`, and the seed in `TestRestoreKeepsAFinalFailureThatHasLostACopy`.
