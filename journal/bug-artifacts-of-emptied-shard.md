# A shard without platforms kept its share of artifact names

**Found by.** An independent test of the operator's tools.

**How it showed.** After the platforms of one of two shards had moved to the other, half of all uploads failed for lack of storage.

**Cause.** The table by which artifact names are hashed never changed after the first upload.

**Fix.** An upload that meets a shard with neither a platform nor an artifact gives that entry of the table to another shard. The table keeps its
length, so no other name moves, and earlier releases read it correctly. A shard that still has records of lost artifacts keeps its entry until they
are deleted or expire.

**Test.** `TestOnlyArtifactNamesOfAShardWithoutPlatformsAreReassigned`.
