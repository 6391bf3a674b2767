# A lowered quota made the leader commit one deferral without end

**Found by.** An independent test of plans.

**How it showed.** A job above a lowered quota, on a cell that fell silent just before the job's planned end, got 3.8 million decisions in 45 s.

**Cause.** `deferIfAboveQuota` used the job's eviction to remember that it had decided. The reconciliation deletes the eviction of a job whose work counts as done, in the same transaction. The planner reviews each new record at once, so it decided again.

**Fix.** Such a job waits for no quota, and is not decided for one. Any step that forgets its own result loops in the same way, so the committer now refuses a transaction that only repeats deferrals. The task then waits for its next retry, whose delay grows, and the refusal is logged as a planner bug, which fails the simulation. The simulation also bounds a task's decisions in a second.

**Not chosen.** A least delay between two retries of a task would still commit ten useless decisions a second, and would delay the first retry after a cut. The refusal does not catch two states that alternate; only the simulation's bound does.

**Test.** `TestFinishedJobAboveALoweredQuotaOnASilentCellIsDecidedOnce`, `TestRepeatedDecisionIsRefused` and `TestCheckerFindsABrokenSpec`.
