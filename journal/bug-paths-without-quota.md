# Some paths to capacity ignored quotas and priorities

**Found by:** Independent tests of the planner and of recorded histories.

**Symptom:** A batch task kept the quota of an interrupted critical job. An overrunning job kept quota and memory that others waited for. Extensions covered 19 times the energy quota. A new default quota was exceeded across shards. A critical task got no quota from another shard.

**Cause:** Only a first reservation checked the quota or took it from others. The end of an extension always looked like a window. An even share assumed that no shard held more.

**Fix:** `claimQuota` serves continuations and moves. An overrunning job offers its quota before it is extended, and a task that has lost a window to one evicts it. An extension is cut to the free energy quota. A first fix kept a minimum of 1 s, by which each job could exceed it. Now a job with less than 100 ms of quota is suspended until more is free (`internal/planner/extension_quota_test.go`). A new default rebalances the tenants that exceed an even share.

The last case is open, and was not attempted: the shards report no priorities to the escrow, and none can be told to drop jobs.

**Test:** `internal/planner/precedence_test.go`, `TestNewDefaultQuotaCountsTheTasksOfEveryShard`; `TestCriticalTaskGetsQuotaFromAnotherShard` is expected to fail.
