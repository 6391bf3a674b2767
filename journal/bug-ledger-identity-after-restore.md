# After a restore, the ledger identity took foreign cells, or refused its own

**Found by.** An independent test of the ledger identity, on the day it was added.

**How it showed.** A recreated cluster that had refused every cell took them once it was restored, and they deleted the first cluster's outputs. A cell that missed the restore of a backup of 0.4.0, and one later restore, was refused for good.

**Cause.** A ledger drew its id at the first accepted registration, so the recreated one had none, like the backup of an earlier release. That a ledger had lost its id was inferred from the time of only its last restore.

**Fix.** The first transaction of any kind draws the id. A ledger that draws it after a restore records that restore's time, and takes the earlier ids from then on.

**Test.** `TestRestoredLedgerThatHasRefusedEveryCellStillRefusesThem` and `TestCellThatMissesTwoRestoresOfALedgerWithoutAnIDIsTaken`.
