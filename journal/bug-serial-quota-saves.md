# Jobs of two shards saved one after the other for a critical task

**Found by** an independent test of quotas.

**Symptom.** With 24 s of slack and grace periods of 16 s, the job on the critical task's shard was signalled only after the other had saved, and was fenced during its save.

**Cause.** A shard chose its own victims only once its share sufficed, which follows the saves of the other shards.

**Fix.** The escrow computes what the other shards' victims will free. If that is too little, `save_to` has the claimant's shard begin its saves in the same round.

**Cost.** One field of a command, which is not stored and which earlier releases ignore. It is sent only while one shard has claims; with claims on several, saves can still be serial.

**Tests.** `quota.TestClaimantSavesAtOnceIfTheOtherShardsFreeTooLittle`, `planner.TestSaveToBeginsASaveAndDropsNoJob`.
