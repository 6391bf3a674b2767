# A task starts on a shard that its cancellation has not reached

**Found by** a [review of the shards](leads-shards.md), and reproduced on two servers. It stays open as `start-overtakes-cancellation`.

**Symptom.** Shard 0 commits a cancellation by prefix while shard 1 is down, and then stops. Shard 1 returns, and starts a task that the filter covers. The call has not returned.

**Cause.** Shards commit separately, and shard 1 has had no message since the call.

**Why no fix is possible.** In that state shard 1 cannot tell this history from one without a cancellation. It could start nothing until it has heard from every shard, but a shard must serve while others are down.
Or no shard could take a cancellation until all have prepared it. Then the outage of one would let the tasks of all others start, which [was a bug](bug-group-cancellation-needs-first-shard.md).

A second review looked for a third way. A lease that each shard needs from the others before it starts a task is the first option with a delay.
Cells could carry the cancellation between shards, but each has a session with only its own. The call has not returned, so the history is still linearizable for each task: it started, and was then cancelled. The issue is therefore listed as a limit.

**Test.** `server.TestNoTaskStartsAfterAnotherShardHasTakenItsCancellation`, which is expected to fail.
