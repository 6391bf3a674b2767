# A batch pipeline kept the quota from a standard task

**Found by** an independent test of shards.

**Symptom.** One batch stage after another started, until the waiting standard task was rejected.

**Causes.** On one shard, a waiter stopped counting when freed quota promoted it, so the next stage's retry could come first. Between shards, the escrow lowered only the shares of shards with quota waiters, and a stage that waits for its dependency is none.

**Fix.** A promoted waiter keeps its precedence until it has searched for a cell. The escrow withholds the first waiter's shortfall from every other shard, since it cannot know which frees quota first.
A running job can still extend within what it holds.

**Cost.** Lower priorities wait for that search. A withheld share stayed unused if shard 0 went down, until [a later fix](bug-quota-shares-need-shard-0.md).

**Tests.** `planner.TestNextStageYieldsFreedQuotaToAHigherPriority`, `quota.TestNoShardReusesFreedQuotaWhileATaskOfAnotherWaits`.
