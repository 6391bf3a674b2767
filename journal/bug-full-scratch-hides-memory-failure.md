# A job that filled /tmp got no larger retry on a cell without cgroups

**Found** by the manual's editor, who ran the tests as an ordinary user. `TestTenantHandlesFailures/memory_doubles` failed there, and passed for root.

**Cause.** `/tmp` is slightly larger than the job's `memory`. With a cgroup, the kernel kills the job before it is full. Without one, the write fails with `ENOSPC`, and the job
can exit before the next check, which comes every 50 ms. That was an ordinary failure, so `max-memory` did not apply, and the task did not say why it had failed.

**Fix.** After a failed exit on such a cell, the supervisor measures `/tmp` once more, as it already did for the state directory. A job that deletes its file before it exits still gets an ordinary failure.

**Test.** `TestJobThatExitsOnAFullScratchDirectoryIsOutOfMemory` in `driver/sandbox`, which failed with polling before the fix.
