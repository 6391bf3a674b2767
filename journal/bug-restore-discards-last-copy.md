# A restore discarded the last copy of an acknowledged checkpoint

**Found by** a review of [an earlier fix](bug-restore-discards-acknowledged-version.md).

**How it showed.** The servers and two of a checkpoint's three copies were lost before any remaining cell had learned of its acknowledgement. The restore adopted the previous checkpoint, without the newer outputs.

**Cause.** The inventories equal those of a capture that was never copied, and the restore chose the version with more copies.

**Fix.** The restore no longer has to tell the two apart. The holders of the earlier checkpoint fetch any newest version that it would discard, as they did [for a result](bug-restore-discards-uncopied-result.md), and the task adopts it with three copies.
If that copy cannot be made, the version is discarded only if it lacks copies even with every cell that has no inventory, or that has registered another disk during the restore, [within limits](bug-restore-adopts-version-of-dead-cell.md).
The settings `restore/new-disks/` record the latter.

**Cost.** The inventories wait for two transfers of each recovery point that has staged outputs. If the copy fails while two disks are new or missing, committed outputs may have one copy until the repair after `finish`.

**Second case.** If the third cell disconnected during the copy, a plain `finish` still discarded the version. It now refuses, and names that cell, whose return lets the task adopt the version. If the cell is dead, `finish` needs `--force`.

**What remains.** `restore-discards-last-copy`. With `--force` no fix is possible: the same commands arise from an unacknowledged version on a dead cell, [whose adoption loses committed outputs](bug-restore-adopts-version-of-dead-cell.md).
Counting the cells that the backup lacks caused that bug too. Refusing a cancellation meanwhile was not tried.

**Tests.** `TestFinishWaitsForTheUnreachableHolderOfALastCopy`, `TestRestoreKeepsOutputsOfACheckpointThatLostTwoHolders`, `TestRestoreAdoptsAnUncopiedVersionIfTwoDisksAreLost` and `TestRestoreCopiesAndAdoptsAVersionThatOnlyItsCellHolds`.
`TestRestoreKeepsTheCheckpointBehindAVersionWithOneCopy` now also sends the inventories that follow the failed fetches.

**Third case.** A cancellation now waits as `finish` does. Refusing it only while the third cell was disconnected was not enough: after that cell's return it was accepted before the task had adopted the version. So it is also refused while a task has outputs to adopt.
The test is `TestCancellationWaitsForTheUnreachableHolderOfALastCopy`. `--force`, and copies on cells that the backup lacks, remain.

**Fourth case.** A holder that has seen the acknowledgement [now says so](bug-restore-ignores-acknowledgements.md), and then counts without any replaced disk. After `--force`, the version is no longer discarded, but
[becomes a recovery point](bug-restore-discards-unreplicated-work.md), for which the task waits like for any other. Its outputs are missing until the job has resumed from it. The test is `TestForcedFinishKeepsAnUnreachableLastCopyAsARecoveryPoint`.

**Why the rest is a limit.** At the finish, the only holder of the version cannot deliver it, and the ledger cannot know whether it ever will. If it does, the version should have been the checkpoint.
If it does not, that choice loses the earlier outputs too, which three cells have. The inventories and the commands are the same in both cases, so any rule loses in one. A recovery point keeps the earlier outputs, and regains the newer ones if the holder returns.
