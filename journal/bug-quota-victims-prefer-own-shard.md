# A critical task preferred victims of its own shard

**Found by** a review of the escrow.

**Symptom.** A standard job was dropped, although a batch job with `forbid_suspension` on another shard had enough quota.

**Cause.** Only batch jobs without a save came first on all shards, because a claim waited at most 3 s for the others.

**Fix.** Each shard lists its holders with their order, and the escrow merges the lists. In each round in which another shard yields, it renews the claim's wait.

**Cost.** A critical task can wait for a remote save, until it has 2 s of slack. The holders of a shard beyond its first 256, and those of an earlier release, come last.

**Tests.** `internal/server/quota/victim_order_test.go`.
