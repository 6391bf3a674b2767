# A delayed call hit a later task after the shards had changed

**Found by** an independent test of the replicated core.

**Symptom.** `CancelTask` got `not_found`, its slot moved, the task was submitted, and a second attempt cancelled it. Reading found two more: a refused update or requeue was not recorded at all, and `CancelTasks` ran anew on an added shard.

**Cause.** A record stayed on the shard that had made it.

**Fix.** A slot move first copies the old home's refusals to the new homes, and meanwhile a call asks both. A refusal is recorded again if its home was fenced meanwhile. Shard 0 records that a `CancelTasks` call is complete.

**Cost.** A record does not name its slot, so a move copies all of them. `CancelTasks` with a key has one more read and one more commit, and starts only while shard 0 answers.

**Tests.** `server.TestDelayedCallSparesALaterTaskAfterItsSlotHasMoved` and `server.TestDelayedCancelTasksSparesAShardThatWasAddedLater`.
