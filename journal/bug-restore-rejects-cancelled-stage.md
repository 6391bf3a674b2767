# A restore rejected a cancelled stage

**Found by** an independent test of notices.

**How it showed.** Synthetic stages of pipelines that were cancelled after the backup were rejected after the restore.

**Cause.** A task without data is cancelled when its notice arrives. Its stages were reviewed at once, before the inventories with their own notices.
For the same reason, a stage whose dependencies had succeeded could be rejected for a deadline that had been extended.

**Fix.** A blocked task of the backup is reviewed only after the last inventory. With a dead cell, a stage without data therefore waits for `finish --force`.
A requeued stage is also reopened after the restore has cancelled its dependency, so that its own cancellation can still apply.

**Tests.** `TestCancelledStageWithoutDataIsCancelledInAnyOrderOfInventories`, `TestRequeuedStageIsCancelledAlsoAfterItsDependency` and `TestReadyStageWithoutDataWaitsForItsLostDeadline`.
