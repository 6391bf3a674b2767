# A replaced disk's intact copies were deleted when it returned

**Found by** an independent test of the known issues, and by seed 7309512 of the fleet simulation at c299a07.

**Symptom.** All agents started before their data disks were mounted, or a second agent took over each paused holder. The task failed with
"every copy of the last checkpoint was destroyed". The real disks then returned, and their agents deleted all three intact copies. In the
simulation, a second agent took over the only holder of a result while that cell was degraded.

**Cause.** A new disk ID voids the cell's replicas, and repair removed them from the record, or deleted the whole object. An agent deletes what its
schedule omits. The ledger could not tell a destroyed copy from one that it had lost sight of.

**Fix.** A replica that loses a verified copy, by damage or by a change of disk, gets `had_copy`. It is released under the same rule as a verified one:
once the others have the required copies. A returning disk therefore finds the object in its schedule, reads it, and reports it. A task without any
copy is deferred for 15 minutes before it fails, and its object stays for the usual retention even then.

This replaces an earlier attempt, which made any cell on its third disk a replica of every lost object for 30 s. That depended on one leader's memory, and
came too late for an unfinished task.

**Cost.** A task whose checkpoint really is destroyed fails 15 minutes later, or is rejected at its deadline, and a drain of a former holder takes as long. A change of
leader restarts that time. Recovery points on a replaced disk are still given up at once, as documented.

**Tests.** `planner.TestJobResumesWhenReplacedDiskReturnsWithItsCheckpoint`, whose degraded case is the simulation's, and
`TestOutputsOfTaskThatFailedWithoutCopyReturnWithDisk`.
