# A restore made a group's dependencies unknown

**Found by** a review of the known limits.

**Symptom.** After a forced recovery of one of two shards, a task was refused because its dependency "is not a task of the group", although `GetTask` returned that.

**Cause.** The recovered shard had lost the pointer to the group's shard, and `finish` repairs only the pointers of tasks. The next member chose a shard as for a new group.

**Fix.** `checkNewGroup` already looked for the dependency. If that is in the group, it now commits the pointer to the dependency's shard.

**Cost.** None while the pointer exists.

**What remains.** `restore-splits-group`: a member without such a dependency that comes first still chooses anew, and so does a plan. No shard has an index of groups, so only a scan of all tasks finds the others.
Such a scan in `finish` would help later submissions only, and was not tried.

**Test.** `TestGroupKeepsItsShardAfterItsHomeHasLostThePointer`.
