# A restore requeued an expired dependency

**Found by** an independent test of backups.

**How it showed.** A failed task expired after the backup, its request ID was used again, and its stage was requeued. The restore requeued the expired task,
so the later one could not be submitted again.

**Cause.** The requeue of a stage implied that of each failed dependency, by request ID. Only inputs were identified by id.

**Fix.** A requeue's notice has the highest id of its unfinished dependencies. If the ledger lacks that task, the stage stays finished. A dependency
that may have expired since the backup, and that was not among those, is reopened only by its own notice or version.

With that id alone, an expired dependency was still reopened if its successor had succeeded and a younger dependency was unfinished, or if the notice
of a later stage arrived first. So a notice also has the eight lowest ids; all of them would make it unbounded. If a notice does not show whether a
possibly expired dependency was requeued, the stage's requeue waits in a setting until another notice or a version reopens the dependency.
If none does, the stage stays finished, as it does when the ledger lacks its blocker, and can be requeued again.

**Still open,** as `restore-loses-stage-requeue`. A stage that waited for a task which was submitted after the backup has no correct live state. That task's spec was only on the servers.
Without a blocker the stage would start before its dependency, and behind the backup's task of that name it is rejected again, or revives that task, which was this bug.
`TestRestoreKeepsTheRequeueOfAStageWhoseDependencyIsLost` is the expected failure.

**Failed attempt: a blocker by request ID.** A prototype reopened the stage, kept the request IDs of its lost dependencies in a setting, and bound each to the next submission under it. The stage of the test above then stayed blocked.
But a notice has only ids, so it does not name the lost dependency. Take a stage whose dependencies had succeeded (`done`) and been rejected (`first`) at the backup, and may both have expired since. Either only `first` was submitted again, or both were and only `done` was unfinished.
Both histories give a notice with one lost id. Waiting for `first` alone started the stage while the second `done` still ran. Waiting for both left it blocked in the first history, where nobody submits `done` again, and a live stage cannot be requeued.
Each is worse than a finished stage. Notices with the request IDs of all replaced dependencies might decide it, but have no bound on their size; that is untried.

**Tests.** `TestRestoreDoesNotRequeueADependencyWhoseRequestIDWasReused` and `TestRestoreReopensAnExpiredDependencyOnlyIfItWasRequeued`.
