# An outage lost a quota share that was between two shards

**Found by** an independent test of shards.

**Symptom.** A shard went down while its task waited for quota. Of 500 W, 300 W then belonged to no shard, and a healthy shard's tasks were rejected.

**Cause.** The available shards divided the sum of their shares, one of which had been lowered for that waiter.

**Fix.** The escrow remembers the most that each shard can use, and the available shards divide the total less that of the others. Summing what they hold instead would exceed a total that has been lowered.

**Cost.** One record for each tenant with shares and each shard. See also [bug-failover-strands-quota-share](bug-failover-strands-quota-share.md).

**Test.** `quota.TestOutageLeavesTheOtherShardsWhatTheDeadOneCannotUse`.
