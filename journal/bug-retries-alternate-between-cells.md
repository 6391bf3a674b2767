# Two faulty cells used up a task's attempts

**Found by** a review of the retries of failed programs.

**Symptom.** While the healthy cell was busy, the attempts alternated between two cells on which the program failed at once.

**Cause.** A retry avoided only the last cell. The check for another eligible cell also ignored `platforms`, so a pinned task could avoid its only cell.

**Fix.** `Restart.failed_cells` lists up to 16 cells. A retry avoids all of them if another is eligible, and otherwise returns to the one with the oldest failure.

**Cost.** A program that fails everywhere may wait for a busy cell from its third attempt on, for 10 minutes or a quarter of its slack. The list needs version 3 of the directory.

**Tests.** `internal/planner/failed_cells_test.go`.
