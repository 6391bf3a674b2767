# A backup from before an upgrade turned a success into a failure

**Found by** an independent test of the fixes of restore and the ledger.

**How it showed.** After a backup of 0.1.0 was restored without credentials, a task that had succeeded on upgraded agents was `FAILED`.

**Cause.** The restored directory had version 1, and the last inventory arrived before the upgrade. Adopting a success needs version 3.

**Fix.** Such a task adopts its outcome at `backup finish`, which is refused until the upgrade unless it is forced. Until then the task cannot be cancelled, and its outputs may be unavailable.

**Test.** `TestRestoredOutcomeWaitsForVersion3`.
