# A restore from a stale directory reverted a platform's move

**Found by** an independent test of restore.

**How it showed.** A server was down while platforms moved, and only its `directory.json` survived. The restored cluster refused their agents. After a restart they joined the former shard, which deleted the only copies of a task's outputs.

**Cause.** An agent's registration [overrode the directory](bug-restore-reverts-platform-move.md) only after a restore from the backup alone. Any surviving file passed for complete.

**Fix.** With version 3, every retirement records its time. So a registration between the backup and the restore wins against a surviving file too, unless that has a later retirement.
A move of an earlier release has no time, so a file without version 3 is still trusted, and so are the changes since such a backup that have none.

**Cost.** One entry of the directory for each platform that was ever retired. After any restore of several shards, the inventory of an agent without a history may read every shard.

**Tests.** `TestRestoreWithASurvivingDirectoryFollowsOnlyTheMovesThatItLacks` and `TestRestoreKeepsTheMovesOfAnEarlierRelease`.
