# A shard without a share admits a task of 1 mW

**Found by** a review of the quota tests.

**Symptom.** While one shard holds a tenant's whole `running_power`, each other shard admits one task of 1 mW.

**Cause.** A share of nothing is stored as 1, since 0 selects the default, and a raise counts it as 0.

**Fix.** The [bounded counter](bounded-counter.md) computes a share, which can be 0. An earlier attempt counted the least share as claimed, and brought back [bug-least-share-deadlocks-quota](bug-least-share-deadlocks-quota.md). An exact share needs a stored value for nothing behind a version, since an earlier release enforces no negative limit.

**Test.** `quota.TestShardWithoutAShareAdmitsNoTask`.
