# A restore made a group's dependencies unknown

**Found by** a review of the known limits, and an independent test of recovery.

**Symptom.** After a forced recovery of one of two shards, a task was refused because its dependency "is not a task of the group", although `GetTask` returned that.

**Cause.** The recovered shard had lost the pointer to the group's shard, and `finish` repaired only the pointers of tasks. The next member chose a shard as for a new group.

**Fix.** `checkNewGroup` already looked for the dependency. If that is in the group, it now commits the pointer to the dependency's shard. `finish` derives the other missing pointers from the tasks.

**Cost.** No shard has an index of groups, so on several shards `finish` reads every task once more.

**Further cases.** A member without such a dependency, or a plan, still chose anew before `finish`. While the home reconciles, every shard is now searched for a task of the group. That scans the tenant's tasks for each new group, and at other times costs one more read.
A slot that left the home before `finish` never got its groups' pointers, so the move now repairs them.

**Test.** `TestGroupKeepsItsShardAfterItsHomeHasLostThePointer` and `TestGroupKeepsItsShardAfterItsSlotHasLeftARecoveredHome`.
