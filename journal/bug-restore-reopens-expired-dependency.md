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

**Tests.** `TestRestoreDoesNotRequeueADependencyWhoseRequestIDWasReused` and `TestRestoreReopensAnExpiredDependencyOnlyIfItWasRequeued`.
