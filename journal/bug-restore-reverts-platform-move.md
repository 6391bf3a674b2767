# A restore returned a moved platform to its former shard

**Found by** an independent test of restore.

**How it showed.** Platforms had moved from shard 0 to shard 1 since the backup, and no server's credentials survived. Their running agents were refused.
After a restart they joined shard 0, which deleted the only copies of a finished task's outputs.

**Cause.** An agent's shard counted only for a platform that the restored directory lacked.

**Fix.** An agent also reports when its shard last accepted it, and saves that time in `history-v1`. If it lies between that shard's backup and a restore
from the backup alone, the agent knows more than the directory, and the platform gets its shard. Any other time shows a stale agent, which cannot undo an operator's move.
An agent that has been stopped since the move cannot revert it once another has sent its inventory.
After `finish`, the platform moves only if none of its cells has had an agent in the present shard.

**Cost.** Two protocol fields. The former shard still has the cells' records, so the restore needs `finish --force`.

**Still open,** as `restore-reverts-platform-move`. If no agent of the platform names a shard, nothing shows the move; to refuse every such agent would block each restore with agents of an earlier release.
Agents that return only after `finish` do not move it either.

**Tests.** `TestPlatformThatMovedAfterTheBackupReturnsToItsShard`, `TestAgentThatMissedAMoveDoesNotRevertItDuringARestore` and `TestHistoryOutlastsARestart`. `TestMovedPlatformReturnsToItsShardIfItsAgentNamesNone` is the expected failure.
