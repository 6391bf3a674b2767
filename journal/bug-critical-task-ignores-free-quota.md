# A critical task dropped a job although the quota had room for both

**Found by** an independent test of shards.

**Symptom.** With a quota of 1,000 W on two shards, a critical task of 500 W fenced a job of 400 W.

**Cause.** Admission compared the task with the shard's share, and took victims before the escrow could bring the unused rest.

**Fix.** While its shard has less than the total, the task waits as a claim. It takes victims once the escrow has found the total too small, after 3 s without an answer, or at 2 s of slack.

**Cost.** Such a task is first deferred, and starts up to a round later. While shard 0 is down it waits 3 s and then drops the job all the same.

**Test.** `planner.TestCriticalTaskWaitsForTheUnusedQuotaOfOtherShards`.
