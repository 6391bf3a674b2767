# A rebalance during a restore duplicated tasks

**Found by** an independent test of operations.

**How it showed.** Tasks of a healthy shard were listed but not found, and retries created them again.

**Cause.** Slots left a recovered shard without the pointers that it had lost, and only its remaining slots were repaired.

**Fix.** An import from a reconciling shard searches every shard, and `finish` also repairs the slots that are leaving. Refusing the rebalance
was rejected, because a move may already be in progress. Such a move needs every shard.

**Test.** `TestSlotsThatLeaveARecoveredShardKeepTheirPointers`.
