# A suspended overrunning job never regained its quota

**Found by** an independent test of quotas.

**Symptom.** On two shards, a job that needed more than the even share stayed suspended on an idle cluster until it was rejected. This was a regression.

**Cause.** An overrunning job is in no queue, so the escrow saw no waiter.

**Fix.** The shard lists such jobs as waiters without a priority, and retries them when its share changes. They get only unused quota, and none is withheld for them.

**Cost.** Up to 32 task IDs in memory for each tenant.

**Tests.** `planner.TestSuspendedOverrunAsksOtherShardsForQuota`, `quota.TestSuspendedOverrunGetsOnlyUnusedQuota`.
