# A shard's failover made a critical task drop a job

**Found by** an independent test of [the shares during an outage](bug-quota-shares-need-shard-0.md).

**Symptom.** One of two shards was silent for 2 s. A critical task with an hour of slack fenced a job on the other, although the quota had room for both.

**Cause.** The coordinator reclaimed quota against the available shards' part of the total, in the first round of an outage. That bypassed the shard's own wait of 3 s.

**Fix.** In the first three rounds of an outage, claims with 2 s of slack wait, and no task yields.

**Cost.** Such a claim starts up to 3 s later, even if the missing shard has no unused quota.

**Test.** `quota.TestCriticalTaskWaitsForTheUnusedQuotaOfAShardInFailover`.
