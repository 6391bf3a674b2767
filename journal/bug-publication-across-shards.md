# A publication to several shards gave a wrong answer

**Found by** independent tests of the guards and of the clients.

| It showed as | Cause | Fix |
| --- | --- | --- |
| A cut that named another shard's platform was acknowledged, and created the cell a second time. | Only the receiving shard checked the cell's platform. | The owner first commits the cells that it has (`skips_new_cells`). The others go to every other shard in the same way, and are created only if none refuses them. |
| A cut was lost behind `permission_denied`, which says that the other cells have committed. | The lowest shard's error was returned, although a higher shard lacked its quorum. | `selectPublicationError` prefers an error that needs a retry. |
| Telemetry that was valid until the zero timestamp never became stale. | The ledger reads 0 as never. | The conversion gives at least 1 ms. |

A cache of each cell's platform on the servers was considered. Filling it would have delayed the first cut after every restart.

**Cost.** With several shards, a cell that no agent has registered is created in three rounds, and only while every shard answers. Known cells take one round, as before.
The check starts with version 3 of the directory, since an older leader would create each cell that it is asked about. Two simultaneous first publications of one name on two shards can both pass it.

**Tests.** `TestPublicationCannotCreateACellThatAnotherShardHas` and `TestUncommittedPublicationOutranksARefusedOne` in `server`, and `TestValidityUntilTheEpochIsNotUnlimited` in `server/convert`.
