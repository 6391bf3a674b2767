# A forced recovery forked the directory

**Found by** an independent test of operations.

**How it showed.** A server that had kept only its credentials started late. Its copy undid a revocation and a removal from after the recovery, or lost a revocation of its own.
After `finish`, it brought back a slot table without pointers, so tasks vanished and ran twice.

**Cause.** Both histories issued the same revisions, and the higher number replaced the other copy entirely.

**Fix.** A recovery leaves a setting. The first change by an operator, join of a server, or `finish` then adopts the newest copy of the running servers, and raises the revision and the slot table's version past the lost history.
That needs every shard, because a healthy shard depends on the newest copy. `finish` fences older slot tables.
A server that replaces its copy across the fork keeps that copy's revocations, rotations and added shards, and commits them.

A gap at the recovery itself would discard the platforms and slots of healthy shards. So would one at an automatic change, such as the return of a platform that the replica lacks.

**Cost.** That first change is `unavailable` while a shard is down. Each change of the directory reads one more setting.

**What remains.** `recovery-ignores-late-server`, of which [one part has had an attempt](bug-recovery-revives-removed-server.md). Moves of platforms, slots and replicas that only a late server knows are lost, like any decision that the replica lacks. So is its rotation of a key that has been rotated again since.

**Test.** `TestForcedRecoveryKeepsTheRevocationsOfBothHistories`, `TestLostSlotTableDoesNotReturnAfterTheFinishOfARecovery`, `TestShardOfTheLostHistoryReturnsAfterTheFinishOfARecovery` and `TestMergeForkedCopy`.
