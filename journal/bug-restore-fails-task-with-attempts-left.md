# A restore failed a task that had attempts left

**Found by** an independent test of restore.

**How it showed.** The agent of a job with `max_attempts=2` was restarted twice after the backup. The job then failed once while the servers were down, and the restore made it `FAILED`.

**Cause.** `wasRetried` derived the used attempts from the epochs since the backup, and so took each restart or move for a failure.

**Fix.** The label of a result has the number of its attempt. The epochs still bound it for a label without one, which an agent of an earlier release writes.

**Cost.** One field of the label.

**Tests.** `TestRestoreGivesATaskTheOutcomeOfItsLastResult`, `TestInventoryFollowsTheCaptureOfAFencedFailure` and `TestLabelOfAResultHasTheAttemptNumber`.
