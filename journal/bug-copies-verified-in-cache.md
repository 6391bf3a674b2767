# A receipt counted a copy that was damaged beneath the page cache

**Found by.** A review of what [an earlier fix](bug-unread-shared-chunks.md) had left to the scrub.

**How it showed.** With a block that reads as damaged from the disk and intact from the cache, the next checkpoint got its receipt, and failed to restore once the cache was dropped.
The test emulates that disk; no real device was damaged.

**Cause.** New packs were dropped from the cache before their check, but that check cached them again for every later one. And a recovery point of over 64 MiB checked only its new chunks, even if it answered `umbra job checkpoint --local`.

**Fix.** A writer drops each stored pack from the cache before it first checks one of its chunks. A point that answers a call is checked whole, as checkpoints and handoffs are.
`O_DIRECT` would need aligned reads of unaligned chunks, and some file systems refuse it. Neither reaches beneath a device's own cache.

**Cost.** `BenchmarkCheckpoint`, three holders on one busy disk, in three alternating runs:

| State | Before, ms | After, ms |
| --- | --- | --- |
| 64 kB | 14, 10, 11 | 14, 15, 16 |
| 20 MB | 58, 52, 65 | 90, 85, 160 |

A large job's `--local` call now reads its whole stored state.

**What stays open.** `periodic-point-skips-old-chunks`. Nobody is told that a periodic point is safe, and unlike a handoff it is not promoted to a checkpoint. Checking it whole is one condition in `hasChunk`, but a cell with 60 states of 20 GB
and a point every five minutes would read and hash 4 GB/s, by arithmetic. Its points would fall behind, and every reset would lose more work than damage between two scrubs does.

**Tests.** `checkpoint.TestCheckpointReplacesSharedChunkThatIsDamagedBeneathTheCache` and `core.TestRequestedLocalPointIsVerifiedWhole`. `checkpoint.TestPeriodicPointReplacesSharedChunkThatIsCorrupt` is the expected failure.
