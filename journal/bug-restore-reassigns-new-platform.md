# A restore gave a new platform to another shard

**Found by** an independent test of the operator's tools.

**How it showed.** A platform had joined shard 1 after the backup, and no server's credentials survived. It then joined shard 0, which deleted
its copies, while shard 1 waited for its inventories.

**Cause.** The restored directory lacked the platform, so its first contact assigned it to the shard with the fewest platforms.

**Fix.** An agent names its shard: that of its session or, after a restart, that in `history-v1`. An unknown platform gets that shard if the shard is reconciling.
A publisher knows no shard, so its publication for an unknown platform is refused while one of several shards is reconciling.

A second test of restore found two remainders. An agent without the file that connected first still got any shard; it is now refused like a publisher.
Agents that returned after `finish --force` stayed refused, because telemetry had assigned the platform; they now [move it back](bug-restore-reverts-platform-move.md).

**Cost.** During a restore, a new platform gets telemetry only once its agent has connected. In a cluster that was ever restored, a platform's first
contact reads one setting from the shards. An agent that restarts without the file, as one of an earlier release does, names no shard, and waits for another agent, `add-platform` or `finish`.

**Tests.** `TestPlatformThatJoinedAfterTheBackupReturnsToItsShard`, `TestAgentThatNamesNoShardWaitsForAnotherDuringARestore`,
`TestPlatformWithOnlyTelemetryReturnsToItsShardAfterTheRestore` and `TestHistoryOutlastsARestart`.
