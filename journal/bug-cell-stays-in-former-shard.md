# A cell stayed in its platform's former shard after a restore

**Found by** an independent test of restore.

**How it showed.** A platform had moved after the backup, and no server's credentials survived. One of its agents, wiped or stopped since the move, connected first.
It went on serving the former shard after the others had [returned the move](bug-restore-reverts-platform-move.md). A drain reached only the present shard's record, which had no jobs, and so
was safe to switch off. The former shard also kept `LOST` duplicates of the cells, which no command could remove. It kept them with surviving credentials too.

**Cause.** Only a registration checked the platform's shard, an agent located its platforms only at its start, and nothing reconciled a shard's cells with the directory.

**Fix.** A session ends once another shard owns one of its platforms. The next registration's refusal makes the agent stop its jobs and start its cells again, in the same process.
It does not if its own registration may be later than the directory, since it would lose its history; a server with a newer directory may yet start.

With that, an agent that followed a stale one could no longer show the real move. So an agent keeps the time of its last record until the reconciliation has ended, and the directory
records the time of the registration that it has followed. The latest wins in any order, which replaces a guess from inventories. A retirement after the restore records its own time.

The API omits a shard's cells of a platform that another owns. The shard's leader marks them lost at once, and retires each after the restore, when it has no copy left.

**Cost.** An agent that follows one platform also restarts the jobs of its other platforms. One protocol field, one command, and an entry of the directory for each such platform.
The leader of a restored shard lists its cells after each change of the directory. `finish` still needs `--force`. An agent of an earlier release is refused until it is restarted.

**Tests.** `TestAgentThatJoinedTheFormerShardFollowsItsPlatform`, `TestFormerShardRetiresTheCellsOfAMovedPlatform`, `TestLatestRegistrationDecidesTheShardInAnyOrder`,
`TestRegistrationBeforeTheRestoreDoesNotRevertALaterMove` and `TestAgentWithARegistrationThatTheDirectoryMayLackIsNotToldToMove`.
`TestAgentThatMissedAMoveDoesNotRevertItDuringARestore` now gives the move the later of its two times; they came from two shards' backups, in no order.
