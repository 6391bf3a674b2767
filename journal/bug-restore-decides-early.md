# A restore decided from single inventories

**Found by** an independent test of operations, and one of the whole system.

**How it showed.** After a restore, a task in its second attempt was `FAILED` with the first attempt's file as an output. A fenced instance's result
replaced a committed one. A requeued task was failed by its own earlier result. A recovery point with one copy replaced a checkpoint with
three, so one lost disk destroyed the task. Tasks that expired, or whose producer was failed, before their inventory arrived lost all their
outputs, and a stage that had checkpointed was rejected for its producer.

**Cause.** Each listed version was adopted on arrival, and any version without a state tree ended its task. One inventory shows neither
that a version is the last, nor how many copies it has.

**Fix.** A restored task with data stays live. Inventories are recorded in settings, and each task adopts a version after the last one
(`replication/adoption.go`). Versions of epochs that the backup has seen end are ignored. An earlier version with more copies stays the
checkpoint if a holder of the later one still has it, or if the later adds no output. The later one becomes a recovery point. A stage that
has adopted a version is unblocked.

Choosing the version with the most copies was rejected: two stale cells would outvote the last copy of committed outputs.

Outputs may be unavailable until the last inventory. A point with staged outputs is dropped, because an inventory cannot list them,
so its work is repeated. Points are adopted only with version 3 of the directory.

**Test.** `planner/reconciliation_test.go`, and `TestRestoredTasksStayLiveUntilCellsHaveListedTheirOutputs`.
