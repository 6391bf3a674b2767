# A second restore of a backup revived revoked tokens

**Found by** an independent test of the fixes of restore and the ledger.

**How it showed.** A token was created and revoked between two restores without credentials. It worked after the second.

**Cause.** Each restore added the same gap to the backup's key generation.

**Fix.** The directory records the time of the restore, and earlier tokens are void. Each server records its own time, so the first to reach shard 0 stores the next revision, which the others adopt. A generation from the clock was rejected: a rescue token would be valid on only one server. A new field needed version 3, which left the bug in backups of earlier releases, so the time is now an entry of `revoked_nodes`.

**Test.** `TestSecondRestoreOfABackupInvalidatesTheTokensOfTheFirst`.
