# A recovery of shard 0 made a healthy shard delete tasks

**Found by** an independent test of operations.

**How it showed.** The recovered replica lacked a raised retention. Within seconds of its start, another shard had expired a task and its outputs.

**Cause.** The policy of shard 0 is copied to every shard each second, and expiry paused only on the recovered one.

**Fix.** While shard 0 reconciles, a copy lowers no retention. The operator repeats the lost change before `finish`.

**Cost.** A retention that is lowered during a restore reaches the other shards only at `finish`.

**Test.** `TestRecoveryOfShardZeroLowersNoOtherRetentionUntilTheFinish`.
