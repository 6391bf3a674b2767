# A restore showed a success as a failure

**Found by** a review of the known limits, and the audit.

**How it showed.** Jobs that succeeded between the backup and the restore were `FAILED`. The audit had avoided that by shortening the interval. The report's lists stopped at 1,000 tasks.

**Cause.** A result did not say how its job had ended. The report was one setting, which each inventory rewrote.

**Fix.** A result's label has the exit, which the task adopts with version 3 of the directory. The audit has its long interval again. The
lists are stored in parts, which stay in memory until the next restore. Cancellations needed [another fix](bug-restore-loses-task-changes.md).

**Test.** `TestJobThatSucceededAfterTheBackupStaysSucceeded`, `TestRestoreGivesATaskTheOutcomeOfItsLastResult` and `TestRestoreReportListsEveryTaskOnce`.
