# A stale server omitted a new shard

**Found by** an independent test of the ledger.

**How it showed.** A server that was cut off during `add-shard` listed and cancelled only a part of the tasks, and reported success.

**Cause.** It took the number of shards from its own copy of the directory.

**Fix.** A call that covers every shard first reads the directory's revision from shard 0. That costs one read for each page, and every page of a list now needs shard 0.

**Test.** `TestStaleServerOmitsNoShard`.
