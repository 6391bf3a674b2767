# A takeover of the shares reverted a quota

**Found by** an independent test of [the shares without shard 0](bug-quota-shares-need-shard-0.md).

**Symptom.** A quota changed while shard 1 was down. Shard 0 died, and shard 1 returned. Shard 2 went back to the earlier quota: it ran 2,400 W under a limit of 300 W, or rejected tasks that fitted.

**Cause.** The new coordinator took the total and the default from the lowest shard, whose copies can be the oldest. A copy has no revision.

**Fix.** Without shard 0, a coordinator leaves a tenant's shares alone while the copies differ.

**Cost.** That tenant's shares do not move until shard 0 returns. A visit without shard 0 reads each shard's policy twice.

**Test.** `quota.TestShardThatMissedAChangeDoesNotRevertItWithoutShardZero`.
