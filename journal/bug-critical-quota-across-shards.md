# A critical task got no quota from another shard

**Found by** an independent test of the planner.

**Symptom.** A critical task was rejected with `QUOTA_EXCEEDED`, while its tenant's batch tasks kept starting on the other shard.

**Cause.** The escrow moved only share that no task held.

**Fix.** A shard reports what its other tasks could yield, and lists as claims the critical tasks that would get a reservation without a quota. Without that trial, a task that has no cell would evict jobs in every round.
The escrow accepts the claims that fit, has the holders' shards drop just enough, and raises the claimant's share only once it has read that the quota is free. The claimant then retries at once.

**Cost.** Up to 32 trial placements for each read of an account with critical waiters. The transfer takes a round of the escrow, and needs every shard. The [order of victims](bug-quota-victim-order.md) was corrected later.

**Tests.** `server.TestCriticalTaskTakesQuotaFromATaskOfAnotherShard`, and those in `server/quota/priority_test.go` and `planner/quota_claims_test.go`.
