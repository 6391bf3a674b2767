# A scenario's approval could overtake its earlier denial

**Found by** `TestRunFollowsEdgeRulesOnRunningCluster` on a loaded host: a task that was denied at 0 s and approved at 1 s succeeded, and the checker had no finding.

**Cause.** Each verdict waited only for the answer to the submission, which took over 0.7 s. Nothing ordered the two calls, and a server may execute concurrent calls in either order.
The run's history was not kept, so their overlap is inferred.

**Fix.** The runner sends a verdict once the task's verdicts with an earlier time are answered. Those with the same time still race, as do cancellations and repeated submissions.

**Test.** `runner.TestVerdictWaitsOnlyForEarlierVerdictsOfItsTask`.
