# A restore joined two attempts

**Found by.** The simulation (contention seed 8216911), and then an independent test of the operator's procedures.

**How it showed.** After a restore, an output of a discarded attempt could be downloaded. When the task finished, it had other content.

**Cause.** The restore made the version with the most copies the checkpoint, and the newest a recovery point, if their output counts were equal.

**Fix.** It adopts only [ancestors](version-ancestry.md) of the newest version, and drops the backup's points that are none. The ledger checks the chain during a reconciliation too.

**Test.** `TestRestoreDoesNotJoinTwoAttempts`, `TestRestoreDropsAPointOfTheBackupThatTheNewestVersionDoesNotContinue` and `TestLedgerRefusesAnotherBranchDuringAReconciliation`.

**The script no longer reaches this case.** Its first attempt fails after a version that was copied and not acknowledged. That version is now [the attempt's last point](bug-exit-replaces-point.md), so the second
attempt continues it, and commits its output before the restore. The script asserts that nothing is committed by then, and exits with 2. Without that assertion it passes, with the first attempt's output throughout.
Two branches now need the loss of that point, which the first test above and the rollbacks of `TestRestoreWorkload` provide.

**On real processes.** The tester's script no longer reaches its trigger, because a retry now continues the failed attempt's last version. A copy that wipes the first instance's cell instead leaves two branches.
It shows the changed output on 0.4.0, and passes now.
