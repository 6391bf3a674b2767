# A restore gave a transferred request ID two tasks

**Found by** an independent test of shards.

**Symptom.** A request ID was transferred to another shard while a backup was created. After the restore, its first spec created a second live task.

**Cause.** The backup had the home and the first owner from before the transfer, and the successor from after it. The home's pointer matched the spec, so nothing searched the shards, and the owner had lost its fence.

**Fix.** The rule of a home now holds for an owner too: while it is being restored, it creates a task only after a search of every shard. The submission then starts again at the home, whose pointer the search has repaired.

**Cost.** Until its restore is finished, a shard takes no forwarded task while another shard is down. After a forced recovery of one shard, that is new for the request IDs of other homes.

**Test.** `server.TestRestoredOwnerCreatesNoTaskForATransferredRequestID`.
