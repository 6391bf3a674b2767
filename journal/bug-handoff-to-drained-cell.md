# A handoff started a job on a cell that had left service

**Found by** work on the known issues of moves, and reproduced in virtual time.

**Symptom.** A move's target was drained just before the source reported its last checkpoint, and the job started there.

**Cause.** Only a periodic pass aborted moves to drained, degraded or quarantined cells.

**Fix.** The handoff checks its target too, and aborts the move. A failing source still hands over to a connected target, which may hold the only healthy copy.

**Cost.** The job resumes on its source, and moves again.

**Test.** `planner.TestHandoffCommitsOnADrainingTargetOnlyFromAFailingSource`.
