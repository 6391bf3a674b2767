# Cancelling a group needed shard 0

**Found by** an independent test of the fixes of restore and the ledger.

**How it showed.** With shard 0 down, the 8 tasks of a cancelled group started on shard 1.

**Cause.** Three fixes each made `CancelTasks` begin on shard 0: for the call's record, the directory and the [intent](bug-interrupted-cancellation.md).

**Fix.** If shard 0 does not answer in 1 s, the cancellation of a group commits on the other shards first. A group is on one shard, so it needs no intent. Other filters still wait for shard 0, which makes them reach every shard or none. While shard 0 is down, a delayed attempt of a completed call can cancel a new group of that name on a shard that was added since.

**Test.** `TestGroupIsCancelledWhileTheFirstShardIsDown`.
