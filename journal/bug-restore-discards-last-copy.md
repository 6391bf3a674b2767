# A restore discarded the last copy of an acknowledged checkpoint

**Found by** a review of [an earlier fix](bug-restore-discards-acknowledged-version.md).

**How it showed.** The servers and two of a checkpoint's three copies were lost before any remaining cell had learned of its acknowledgement. The restore adopted the previous checkpoint, without the newer outputs.

**Cause.** The inventories equal those of a capture that was never copied, and the restore chose the version with more copies.

**Fix.** The restore no longer has to tell the two apart. The holders of the earlier checkpoint fetch any newest version that it would discard, as they did [for a result](bug-restore-discards-uncopied-result.md), and the task adopts it with three copies.
If that copy cannot be made, the version is discarded only if it lacks copies even with every cell that has no inventory, or that has registered another disk during the restore, [within limits](bug-restore-adopts-version-of-dead-cell.md).
The settings `restore/new-disks/` record the latter.

**Cost.** The inventories wait for two transfers of each recovery point that has staged outputs. If the copy fails while two disks are new or missing, committed outputs may have one copy until the repair after `finish`.

**Tests.** `TestRestoreKeepsOutputsOfACheckpointThatLostTwoHolders`, `TestRestoreAdoptsAnUncopiedVersionIfTwoDisksAreLost` and `TestRestoreCopiesAndAdoptsAVersionThatOnlyItsCellHolds`.
`TestRestoreKeepsTheCheckpointBehindAVersionWithOneCopy` now also sends the inventories that follow the failed fetches.
