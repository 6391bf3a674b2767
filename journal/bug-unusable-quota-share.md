# A task that could not use the free quota kept it from another shard

**Found by** an independent test of the operator's tools.

**Symptom.** With 300 W free, a task of 400 W waited on one shard, and ten tasks of 100 W were rejected on the other.

**Cause.** The escrow knew only each shard's sum of waiters, and served the least sum first, even in part. The sum included tasks above the whole quota.

**Fix.** Shards list their waiters and holders, and the escrow serves them as one queue: by priority and urgency, each task whole, and behind the first that does not fit only those that end before it could start.
For that first task it lowers the share of a shard with later waiters below what that holds, since the shard would otherwise reuse all that it frees. That revokes nothing, and a critical task there drops only as much as it needs.

**Cost.** A read of an account lists up to 1,024 waiters and 256 holders.

**Tests.** `quota.TestWaitersOfAllShardsFormOneQueue`, `planner.TestReclaimedShareDropsNoMoreThanItNeeds`.
