# A restore returned a moved platform to its former shard

**Found by** an independent test of restore.

**How it showed.** Platforms had moved from shard 0 to shard 1 since the backup, and no server's credentials survived. Their running agents were refused.
After a restart they joined shard 0, which deleted the only copies of a finished task's outputs.

**Cause.** An agent's shard counted only for a platform that the restored directory lacked.

**Fix.** An agent also reports when its shard last accepted it, and saves that time in `history-v1`. If it lies between that shard's backup and a restore
from the backup alone, the agent knows more than the directory, and the platform gets its shard. Any other time shows a stale agent, which cannot undo an operator's move.
An agent that has been stopped since the move cannot revert it, because [the latest time wins](bug-cell-stays-in-former-shard.md).
After `finish`, the platform moves only if none of its cells has had an agent in the present shard.

**Cost.** Two protocol fields. The former shard still awaits the cells, so the restore needs `finish --force`.

**Second fix.** Agents of an earlier release, and any that has lost the file, name no shard, so their copies were still deleted. But a cell deletes other shards' data when it
joins one, so its inventory shows its last shard. For such an agent, the server looks up the first 16 versions of the inventory. If only another reconciling shard has one of those tasks, the platform moves there.
A cell that was stopped before an earlier move has such data too. So the cell must have had an agent in the backup's shard, unless no cell of the platform had.
That costs one read of up to every shard for each inventory, which waits for a shard that is down. An agent of an earlier release must be restarted to follow.

**Still open,** as `restore-reverts-platform-move`. If no agent names a shard, and none holds a version of a task in the backup, the servers get the same messages as for a platform that has
not moved; to refuse those would block each restore with agents of an earlier release. An artifact shows nothing, since several shards may have it under one id.
Agents that return only after `finish` do not move it either; both shards would delete their copies by then.

**Tests.** `TestPlatformThatMovedAfterTheBackupReturnsToItsShard`, `TestAgentThatMissedAMoveDoesNotRevertItDuringARestore`, `TestHistoryOutlastsARestart`,
`TestInventoryWithAnotherShardsTaskShowsALostMove` and `TestAgentThatJoinedTheFormerShardFollowsItsPlatform`. `TestMovedPlatformReturnsToItsShardIfItsAgentNamesNone` is the expected failure.

**Third fix.** An agent now saves [its ledger's identity](bug-recreated-cluster-deletes-data.md) before it stores anything, so a cell with data always names its shard. Where the platform can no longer return, as after `finish`, the other shard refuses
the cell instead of deleting its data. With an archive, [the move itself is never lost](archived-calls.md). The expected failure asked for the right shard of an agent that names none, which now has no data of any.
`TestLedgerIdentityNamesTheShardWithoutAHistory` and `TestShardThatHasKeptAMovedPlatformRefusesTheCellsWithDataOfTheOther` replace it. The cost is a cell that stays refused until the operator moves its platform or empties its disk.

**Still open after it.** A review found that a cell with data names no shard if its agent has not registered since an upgrade from a release without these files, or has lost them. So the known issue and its expected failure are back.
