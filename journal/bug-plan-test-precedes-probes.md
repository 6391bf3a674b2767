# The test of a plan's shard ran before the first probes

**Found by.** The full checks, once, under the race detector.

**How it showed.** `TestPlanHasTheOutcomeOfTheShardThatDecidesTheSubmission` got a rejecting plan and a deferring decision for one group.

**Cause.** By inspection, since 192 further runs passed: a server sends a new group only to a shard whose last probe has shown a cell. The test published the cells and planned at once,
so the probe that showed shard 1's cells could arrive between a plan and its submission. A plan reserves nothing, so that is no fault of the product.

**Fix.** The test waits until each server plans groups on both shards. That also makes sure that it compares both outcomes.
