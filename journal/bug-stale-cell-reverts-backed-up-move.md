# A stale cell reverted a platform's move that the backup had

**Found by** an independent test of restore, after [another fix](bug-stale-directory-reverts-platform-move.md) had extended the mistake to restores with surviving credentials.

**How it showed.** A platform moved while one of its cells was down, and a backup was taken before any of its agents had joined the new shard. That cell returned during the restore, and the platform went back to its former shard.
Agents of an earlier release, which had joined the new shard since the backup, then deleted a result's copies.

**Cause.** An inventory with another shard's tasks passed for [a lost move](bug-restore-reverts-platform-move.md) whenever no cell of the platform had had an agent in the backup's shard. That is also the state just after a move.

**Fix.** In that state, an inventory moves only a platform for which the directory has no assignment time.

**Cost.** The known issue `restore-reverts-platform-move` gains a case: a platform that moved just before the backup and again after it, with agents that all lack their history. Its inventories equal those of a stale cell.

**Test.** The last two cases of `TestInventoryWithAnotherShardsTaskShowsALostMove`.
