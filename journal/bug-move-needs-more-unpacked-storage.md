# A drain refuses a cell on which the job could start

**Found by** an independent test of inputs. A job with an archive ran on one of three equal cells, and its drain blocked. It was the known issue `move-needs-more-unpacked-storage`.

**Cause.** A target could hold the archive, its unpacked files and a version in transit at once, so it reserved all three. A start needs only two at a time.

**Fix.** The planner accepts any target with the footprint of a start. If that target lacks the rest, the move has `shares_storage`, and its agent keeps the two uses apart:

- It unpacks only while no version is in transit, and admits no push or fetch of the object meanwhile. Fetching the archive excludes nothing.
- If the source is degraded, the handoff has precedence. The target cancels or skips the unpacking, and the new instance does it.

A target with the storage for both behaves as before. So does a move from or to an agent of an earlier release, which would not keep the uses apart.

**Cost.** On such a target, a checkpoint that the job requests during the unpacking needs another holder or waits. After a handoff from a degraded cell, the pause includes the unpacking.

**Tests.** `planner.TestDrainMovesAJobToACellWithTheSameStorage`, `core.TestTargetWithSharedStorageReceivesNoVersionWhileItUnpacks`, `TestHandoffFromFailingSourcePrecedesUnpackingInSharedStorage`,
and on real processes `TestDrainMovesAJobWithAnArchiveBetweenNearlyFullCells`.
