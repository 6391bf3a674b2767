# A second restore of a backup revived revoked tokens

**Found by** an independent test of the fixes of restore and the ledger.

**How it showed.** A token was created and revoked between two restores without credentials. It worked after the second.

**Cause.** Each restore added the same gap to the backup's key generation.

**Fix.** The directory records the time of the restore, and earlier tokens are void. Each server records its own time, so the first to reach shard 0 stores the next revision, which the others adopt. A generation from the clock was rejected: a rescue token would be valid on only one server. The field needs version 3, so a backup from an earlier release keeps the bug.

**Test.** `TestSecondRestoreOfABackupInvalidatesTheTokensOfTheFirst`, which also has the expected failure.
