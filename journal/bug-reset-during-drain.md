# A reset during a drain discarded the recovery point

**Found by:** An independent test of checkpoints.

**Symptom:** A drained cell reset for 12 s and returned with its disk, and its job restarted at step 0.

**Cause:** `isPointNeeded` assumed that a lost and drained cell never returns.

**Fix:** The replica stays while the task waits to resume from its point. Cost: draining a dead cell no longer ends that wait, which takes at most 5 minutes.

**Test:** `TestDrainedCellKeepsItsPointThroughAReset`.
