# A dead shard froze the quota shares of the others

**Found by** an independent test of the operator's tools.

**Symptom.** With one of three shards down, a task of 400 W was rejected although the other two had 600 W unused.

**Cause.** A round of the escrow ended at the first shard that did not answer.

**Fix.** A round covers the shards that answer probes, and divides the sum of their shares instead of the total. The leader remembers that sum for the outage: computing it in every round would lose each share
that has been lowered and not yet raised elsewhere.

**Cost.** A new leader of shard 0 leaves such a share unused until the dead shard returns. Shard 0 has the totals, so no share moves without it.

**Test.** `server.TestQuotaSharesMoveWhileAnotherShardIsDown`.
