# A lost update of a deadline discarded a timely result

**Found by** the simulation, in restore seed 113004350.

**How it showed.** A deadline was shortened after the backup. The task had no data, so it started during the restore, and its job exited before the shorter deadline. The last inventory arrived after that deadline, and the task was rejected.

**Cause.** The restore repeats a lost update like a new one. If the reservation does not fit, it releases the cell, and it did so for a job that had exited too.

**Fix.** Such a task keeps its instance.

**Cost.** A job that has exited after the shorter deadline succeeds too, as it already did if its exit committed before the last inventory.

**Test.** `TestLostUpdateOfADeadlineKeepsAJobThatHasExitedSinceTheRestore`.
