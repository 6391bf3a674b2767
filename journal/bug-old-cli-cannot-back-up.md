# The upgrade steps omitted the command line that takes backups

**Found by.** An independent test of upgrades.

**How it showed.** Once the last server was upgraded, `backup create` of an earlier command line failed, while its other commands worked.

**Cause.** The command verifies the backup, and rightly refuses a directory that it cannot read. The upgrade steps named only servers and agents.

**Fix.** The changelog and docs/operations.md say to upgrade that command line before the last server.

**Test.** None, since no code changed.
