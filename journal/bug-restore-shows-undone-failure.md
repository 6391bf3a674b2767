# A restore showed a failure that a requeue had undone

**Found by** an independent test of the whole system.

**Symptom.** A task had failed at the backup, and was requeued later. Until the inventories arrived, the restored shard returned `FAILED` at a revision below one that clients had read,
and `umbra task wait` exited with 3. The task then succeeded. `ListOutputs` likewise omitted outputs that a client had listed.

**Cause.** Only an inventory reopens such a task, or adopts such outputs, and no read waited for that.

**Fix.** While a cell lacks an inventory, a query's result has the restore's time. The server then answers `unavailable` for a failed or rejected task of the backup, also to a cancellation, which the repeated
requeue would have undone, and for the outputs and logs of an unfinished one. The shard refuses a resubmission, and a new task that it would reject for that dependency. `finish --force` ends all of that.

**Cost.** With a dead cell, those calls, and lists that include such a task, fail until `finish --force`. One field of the internal query result, which a server of an earlier release ignores.

**Test.** `TestRestoreWithholdsWhatAnInventoryMayChangeUntilAForcedFinish`.
