# The restore's report called known outcomes unknown

**Found by** an independent test of restore.

**How it showed.** `umbra backup report` listed tasks as "Ended, outcome unknown" that were `SUCCEEDED`.

**Cause.** The label predates the [adoption of outcomes](bug-restore-outcome.md). The list has every task that ended since the backup, without its state.

**Fix.** The label says that, and refers to the task for the outcome.

**Test.** `TestReportDoesNotCallTheOutcomeOfEndedTasksUnknown`.
