# A restore applied each notice on arrival

**Found by** an independent test of backups, after [notices](bug-restore-loses-task-changes.md) were added.

**How it showed.**

- A second restore applied a cancellation that the first had missed. The task had succeeded since, and lost its outputs.
- A second restore dropped the outputs of a task that had failed, been requeued and been cancelled.
- A running task failed with the result from before its requeue.
- A stage ran although its dependency was cancelled.
- A task was rejected for a deadline that a later update had replaced.
- A restore that was repeated before its last inventory gave requeued tasks the backup's deadline.
- An update during the reconciliation discarded the lost updates of other fields, or was itself overwritten if it repeated the backup's value.

**Cause.** One notice for each task was kept, and took effect at once. Nothing ordered it against the stored versions. The restore's own repetitions
were published as new notices, with higher sequences than the tenant's. An adopted result also stayed listed as a discarded instance.

**Fix.** A task follows the merge of all of its notices, which does not depend on their order of arrival.

- Sequences order the notices. An update during a reconciliation has only the fields that the tenant set.
- Epochs order a notice against versions. A version of a later instance voids a cancellation, and a requeue continues from the result that it names.
- A repetition publishes no notice.
- Until the last inventory, no deadline is shortened and no waiting task expires.

A task without data is still cancelled on arrival, or it would run for as long as one cell is dead. So a stage is not reopened behind a
cancelled dependency. The randomized test showed that such a task kept a stale spec, and a cancellation now carries the last values.

**Cost.** Up to about 50 bytes more for a notice. With a dead cell, an overdue task without data is rejected only at `finish --force`.
A cancellation that one restore has missed still ends, at the next, a task that has stored nothing since.

**Tests.** `TestRepeatedRestoresKeepEveryChangeInAnyOrderOfInventories`, `TestStageOfACancelledDependencyStaysRejectedInAnyOrderOfInventories` and
`TestTaskWithoutDataExpiresOnlyAfterTheLastInventory`.
