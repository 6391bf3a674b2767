# A restore committed a stage's only copy

**Found by.** An independent test of the fixes, on real processes.

**How it showed.** A stage finished on board behind its producer, and the servers were restored. The task succeeded with one copy, which nothing repaired until `finish`. The loss of that disk destroyed outputs that the tenant had read.

**Cause.** Such a stage is copied only once its producers have committed. The restore copied a version only to the holders of an earlier one, and adopted a single copy if there was none.

**First fix.** Before the adoption, the restore chose holders for a blocked stage's newest version, and had them fetch it. If that failed, it adopted the single copy as before.
That also caused a wrong answer (restore seed 113004192). A second holder proves that the lost history had unblocked a stage, and the restore took its own copies for that proof. The stage then succeeded although its producer ran again.

**Second fix.** The rule now holds for every task, since any job's first version with outputs can have one copy, as after `umbra job checkpoint --local`.

- Each version that the restore would commit with too few copies is first copied, also one with two.
- If a single copy remains, and the inventories show that nothing of the task was acknowledged, it is not committed. A result is collected, and another version becomes a recovery point. A task with an earlier checkpoint already had that rule.
- Copies that the restore has requested prove nothing about producers.

The first sweep of this lost two acknowledged results (seeds 113000636 and 113001785). A cell had stored such a result again under a later epoch, with one copy, and the restore looked only at that version. It now takes the original if that has more copies.
The next sweep lost a checkpoint whose own cell and one holder were rolled back (seed 113011988). A single copy on another cell than the job's shows that there were more, so it is committed.
So is a single copy while only two cells are in service, since an acknowledgement may then have needed no more (seed 113017703).
Seeds 113016763 and 113017578 rejected a stage with such a result, because a dependency whose failure it had tolerated ran again. The finish now unblocks a stage for its collection, as it does for its resume point.
In seed 113046322 the task had been requeued after the backup. Its cell offered the result before its inventory showed that, and dropped it at the refusal. Such an offer now stays open until the inventory.

**What a restore still commits with fewer than three copies** may have been acknowledged: a version that a holder has marked, one with two copies, or one whose other disks may have been lost. Its outputs may have been read, so no rule can withhold them.

**The stage that stayed `PENDING`** had the same cause. Its checkpoint was such a single copy, a rollback erased it, and the task waited 15 minutes for that disk to return. The tester's load repeated it before the second fix, and passes after it.

**A regression**, which an independent test found on real processes: with one platform's crosslink down, each of its 30 jobs cost a timeout of 20 s in turn, and `finish` was refused for minutes.
A cell now gives up a holder after one failed version, and all holders after three (`TestInventoryAwaitsOneTimeoutForEachHolderAndThreeInAll`).

**Cost.** The adoption waits for those transfers, and for up to a minute for those that fail. If they fail, the outputs commit after `finish`.

**Tests.** `TestRestoreCopiesTheResultOfAStageBeforeItSucceeds`, `TestRestoreCollectsTheResultOfAStageThatItCouldNotCopy`, `TestRestoreCommitsTheFirstOutputsOfAJobOnlyWithTheirCopies`, `TestRestoreCommitsTheLastCopyOfAFirstCheckpointThatItsCellHasLost`, `TestRestoreCommitsASingleCopyIfOnlyTwoCellsAreInService`, `TestRestoreCollectsTheUncopiedResultOfAStageThatHasToleratedAFailure`, `TestCellKeepsTheResultOfAFinishedTaskUntilItsInventory`, `TestCopyThatARestoreRequestsShowsNoSuccessOfAProducer` and `TestRestoreKeepsAResultThatACellHasStoredAgainWithOneCopy`.
Twelve other tests now answer the repeated request for an inventory, with the same assertions.
