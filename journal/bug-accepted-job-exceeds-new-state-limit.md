# An upgrade failed an accepted job with many small files

**Found by.** An independent test of upgrades.

**How it showed.** A job of 0.1.0 had 20,000 files of 2 bytes and the default `state`. It failed on its first upgraded cell, and again after a requeue.

**Cause.** Directories and the unused ends of blocks count as state, which they did not when the task was accepted. No command changes `state`.

**Fix.** A task from before the upgrade stores no checkpoint mode. For such a task, that overhead is exempt up to an eighth of the disk's free space.
An unconditional exemption would let a job occupy about 32 times its `state`. This one shrinks as the disk fills. The cost is that the planner does not reserve the exempt blocks.

**Open.** `accepted-job-exceeds-new-limits`: the job still fails on a disk with less than eight times its excess free. The new limits on memory, CPU time and
system calls also apply to accepted tasks. No fix was tried for those, since they protect the other jobs and the cell's power limit. The changelog has the step.

**Test.** `TestOverheadOfSmallFilesCountsOnlyForNewTasks` and `TestExemptOverheadShrinksWithTheFreeSpace`. `TestTaskOfFirstReleaseKeepsItsMemoryAccounting` is the expected failure.
