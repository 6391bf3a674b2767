# A restore joined two attempts

**Found by.** The simulation (contention seed 8216911), and then an independent test of the operator's procedures.

**How it showed.** After a restore, an output of a discarded attempt could be downloaded. When the task finished, it had other content.

**Cause.** The restore made the version with the most copies the checkpoint, and the newest a recovery point, if their output counts were equal.

**Fix.** It adopts only [ancestors](version-ancestry.md) of the newest version, and drops the backup's points that are none. The ledger checks the chain during a reconciliation too.

**Test.** `TestRestoreDoesNotJoinTwoAttempts`, `TestRestoreDropsAPointOfTheBackupThatTheNewestVersionDoesNotContinue` and `TestLedgerRefusesAnotherBranchDuringAReconciliation`.
