# A restore discarded an acknowledged version that had lost a holder

**Found by** an independent test of restore, from reading. A planner test confirmed it.

**Symptom.** A move acknowledged a checkpoint with new outputs, the servers were lost before the holders learned of that, and the target's disk was lost too. The restored task adopted the previous checkpoint, which had three copies against two.

**Cause.** `chooseCheckpoint` took a cell with both versions as proof that the later one was never acknowledged.

**Fix.** That proof now also needs the later version to lack copies even if one more disk, or every cell without an inventory, had held it. Otherwise the later version is adopted. It contains all earlier outputs either way.

**Cost.** An unacknowledged version with two copies may replace one with three, until repair adds the third.

**Second case.** If two of the three holders returned with empty disks, and the third had missed the acknowledgement, the inventories equalled those of a capture that was never copied.
That version was still discarded. It was the known issue `restore-discards-last-copy`, and is [fixed](bug-restore-discards-last-copy.md) unless [the last copy cannot be fetched](bug-restore-adopts-version-of-dead-cell.md).

**Test.** `planner.TestRestoreKeepsOutputsOfACheckpointThatLostOneHolder`.
