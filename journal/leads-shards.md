# Leads on the ledger and on several shards

| Lead | Outcome |
| --- | --- |
| A replica skips a batch whose first sequence is not the next | [Already fixed](bug-damaged-manifest-revives-task.md). Only a batch that was planned in another term is refused, and alike on every replica. |
| A stale server has a task for a new platform rejected | [Already fixed](bug-stale-server-rejects-pinned-task.md). |
| Pointers with distant deadlines fill a disk | [Fixed](bug-pointers-count-as-history.md). |
| An enforced cancellation copies large specs | Already fixed: `TestEnforcedCancellationSharesTheSpec`. |
| A stalled backup blocks a store | Repeated, and [fixed](bug-stalled-backup-blocks-store.md). |
| A delayed cancellation meets a shard that was added since | Already fixed while shard 0 is up, and [now also while another of its shards is](bug-group-cancellation-needs-first-shard.md). |
| A cancellation is audited twice on shard 0 | [Fixed](bug-group-cancellation-needs-first-shard.md). Each shard that the call reaches audits it once. |
| A wait misses a requeue on another shard | Repeated, and [fixed](bug-wait-misses-late-requeue.md). |
| A task starts on a shard that an unacknowledged cancellation has not reached | True by reading. Preventing it would make every start wait for the other shards. The task is cancelled on arrival, and the guarantees state the condition. |
| A simultaneous submission takes an ID of an array after its check | Repeated, and [fixed in part](bug-partial-arrays.md). |
