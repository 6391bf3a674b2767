# A new leader left a quota share unused

**Found by** a review of the fix of [bug-outage-loses-quota-share](bug-outage-loses-quota-share.md).

**Symptom.** A shard went down while its task waited for quota, and shard 0 changed its leader. The share meant for that task stayed unused.

**Cause.** Only the old leader's memory held the most that the dead shard could use.

**Fix.** Shard 0 stores these bounds in the settings `quota-bound/` before a share changes.

**Cost.** With three or more shards, each visit of a tenant takes two more reads and up to two more writes on shard 0. An earlier release would raise a share without its bound, so no bound exists before version 3 of the directory. Until then such a share stays unused even without a change of leader.

**Test.** `server.TestNewLeaderRecoversTheShareInTransitToADeadShard`.

**Open.** That test failed under load when another shard's leader took over the shares while shard 0 restarted. Shard 0 then discards every bound, since that leader may have raised the dead shard's share. A fix of this case, `two-outages-strand-quota-share`, was not reached. `quota.TestShareInTransitToADeadShardReturnsAfterAnOutageOfShardZero` shows it.

The [bounded counter](bounded-counter.md) has since replaced the bounds. A gift to a shard that is down waits for it, by rule.
