# A damaged MANIFEST revived a cancelled task

**Found by** an independent test of the replicated core.

**Symptom.** A follower with one damaged byte later led, answered `RUNNING` for a cancelled task, and committed an entry that the healthy replicas could not apply.

**Cause.** Pebble takes an invalid record for the end of the MANIFEST. Without the second record it keeps every table and restarts its sequence numbers, so old rows later shadow new ones.

**Fix.** A store is damaged if a table has a sequence number that the database has not reached. A replica also no longer skips a batch whose first sequence is not its next one:
a leader is ready once in a term, and its batches have no gaps, so that can only be a divergence.

Setting aside every store that cannot apply an entry was rejected. One bad entry would then erase all the healthy replicas.

**Cost.** None.

**Tests.** `store.TestManifestWithoutItsLastSequenceNumberIsDamage` and `shard.TestFollowerChecksEachBatch`.
