# New groups went to a shard without cells

**Found by:** An independent test of operations.

**Symptom:** After `add-shard` and `add-platform`, 11 of 20 groups were rejected with `NO_ELIGIBLE_CELL` beside an idle fleet.

**Cause:** The choice hashed over the shards that have a platform name.

**Fix:** `chooseGroupShard` takes another shard unless the last probe showed a cell in service. At first a shard without any probe counted as having one, and the script still failed now and then. Cost: if a restore loses the pointer of such a group, later members may get the shard that the hash names.

A later independent test restarted all servers. No shard had been probed, so all counted again, and groups went to a drained one. The choice now probes the shards itself if none is known to have a cell, and is `unavailable` if the only one that might does not answer.

**Tests:** `TestNewGroupAvoidsAShardWithoutCells`, `TestNewGroupAvoidsAShardWithoutCellsBeforeTheFirstProbe`.
