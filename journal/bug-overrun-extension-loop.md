# The planner extended an overrunning job without end

**Found by** an independent test of the planner. An overrunning job resumed on a cell that had to fetch its state, and a cut was forecast. The leader committed 1.8 million decisions for it in 16 s.

**Cause.** `extendOverrun` capped its demand without the time that the job is still staged. The new profile did not cover the job, which made it due again at once.
With an omitted backplane rate the planner assumed 1 B/s. That deferred every task with inputs, and its product of power and staging time could overflow into the same loop.

**Fix.** Both demands use `computeContinuationWork`. The staging estimate ends at the deadline, and an omitted rate counts as 10 Gb/s.

**Tests.** `TestExtensionOfAnOverrunCoversItsStaging` in `planner`, and `TestPlatformWithoutAPublishedRateHasTheDefault` in `planner/replication`.
