# A new shard refused tenants below their quotas

**Found by.** It was a known issue, which an independent test reproduced.

**How it showed.** Right after `add-shard`, 16 of 20 submissions of an idle tenant got `resource_exhausted`.

**Cause.** A new shard begins with no share of a quota, and got one only in the periodic rebalancing.

**Fix.** `AddShard` divides the quotas before it returns. It spends at most half a quorum timeout on that, so among thousands of quotas some are still
left to the periodic rebalancing.

**Test.** `TestNewShardHasAShareOfEachQuota`.
