# A critical task dropped the wrong job on two shards

**Found by** a review of the escrow, and an independent test of quotas.

**Symptom.** A standard job on the claimant's shard was suspended or fenced, although a batch job on another shard had enough quota.

**Cause.** The claimant's shard always yielded first. It also waited only 250 ms for the share that the others had freed.

**Fix.** Batch tasks that need no save yield first, on every shard. A sole claimant's shard is told to yield only in a round in which no other must.

**Cost.** One field in a query's result, without which an earlier release keeps the old order, and up to one more round. [A later fix](bug-quota-victims-prefer-own-shard.md) extended the order to every job.

**Test.** `internal/server/quota/victim_order_test.go`.
