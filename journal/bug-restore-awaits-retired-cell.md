# A restore waited for a cell that was retired before the backup

**Found by** an independent test of backups.

**How it showed.** `backup finish` needed `--force` if one agent had been stopped since before the retirement.

**Cause.** The shard waited for the highest cell count that any agent remembered, however old.

**Fix.** An agent also returns the ledger time at which it first saw the count, and the shard ignores a count from before the backup. The schedule's sequence
would not do, because it does not advance when another cell joins.

**Test.** `TestRestoreIgnoresACellCountFromBeforeTheBackup`.
