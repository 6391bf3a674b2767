# A watch stalled on a follower with a failed disk

**Found by** an independent test of the replicated core.

**Symptom.** The watch repeated its cursor for 40 s, as on an idle shard.

**Cause.** The follower still got heartbeats, and so counted as following the log.

**Fix.** A follower whose disk is unhealthy passes an empty poll on to the leader.

**Cost.** Each response through such a server takes a second longer.

**Tests.** `server.TestFollowerWithAFullDiskPassesOnAWatch`.
