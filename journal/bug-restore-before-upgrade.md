# A backup from before an upgrade turned a success into a failure

**Found by** an independent test of the fixes of restore and the ledger.

**How it showed.** After a backup of 0.1.0 was restored without credentials, a task that had succeeded on upgraded agents was `FAILED`.

**Cause.** The restored directory had version 1, and the last inventory arrived before the upgrade. Adopting a success needs version 3.

**Fix.** Such a task adopts its outcome at `backup finish`, which is refused until the upgrade. Until then the task cannot be cancelled, and its outputs may be unavailable.

**Test.** `TestRestoredOutcomeWaitsForVersion3`.

**Second case.** A further independent test started the last server 15 s late, and lost the result of a task that was requeued after the backup. A requeue cannot be repeated before the upgrade, and the inventories were not examined again. Such an inventory is now recorded but refused, so the cell repeats it, and adoption waits for the upgrade. The test is `TestInventoryWithALostRequeueIsRepeatedAfterTheUpgrade`.

**Third case.** Reading showed that `--force` skipped both waits, and so lost the data. It now overrides only silent cells. Such data proves that the cluster
had been upgraded, so the operator can always start or remove the missing server. The test is `TestForcedFinishWaitsForTheInventoryOfALostRequeue`.
