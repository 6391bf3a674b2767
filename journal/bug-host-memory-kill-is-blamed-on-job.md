# A kill for the host's memory used the job's attempt

**Found by** an independent test of cells. With cgroup v1, a job that had once written a file larger than its `memory` failed "for exceeding its memory_bytes" when the agent's container ran out of memory.

**Cause.** Version 1 notifies a group of its ancestors' shortages too. The two were told apart by the group's peak usage, which includes the page cache.

**Fix.** Each group also subscribes to the events of its parent, which has no limit. Only an event that the parent lacks is the group's own. That costs one descriptor for each job.

**Test.** `TestKillForAnAncestorsMemoryIsAHostFault`, in the case "page cache reached the limit".
