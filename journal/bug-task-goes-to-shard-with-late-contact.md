# Tasks went to a shard whose next contact was too late

**Found by.** An independent test of gaps with several shards.

**How it showed.** While every platform was in a gap, 21 of 36 tasks were rejected, although the other shard's idle platforms returned in time.

**Cause.** A probe described only the cells that were schedulable at that moment, so the shards looked alike, and the hash decided.

**Fix.** A shard without a schedulable cell reports its next planned contact. A task, or a new array or pipeline, avoids a shard whose contact leaves less than its duration
before its deadline. Choosing the earliest contact instead would send every task to one shard.
The first version counted every platform, and a second independent test showed that a drained one in contact made its shard look timely. Only platforms with a cell for new jobs count now.

**Test.** `TestTaskLeavesAHomeWhoseNextContactIsTooLate`, `TestContactOfADrainedPlatformIsNotTheShardsNextContact` and `TestClassesOfAShardOutOfContactHaveItsNextContact`.
