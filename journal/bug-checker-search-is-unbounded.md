# The history checker could run without bound

Found by an independent test of scenario runs: the checker was still running after five minutes, with 10 GB, on a task with 102 calls.

It gave each task to a general linearizability checker, which tries every subset of the concurrent calls before it reports a violation.
Here the order of the revisions is known and a call only observes one, so `isLinearizable` gives each call the lowest revision that
explains it. That is exact, and quadratic in the calls of one task.

`TestLinearizabilityAgreesWithExhaustiveSearch` compares it with the general checker on 5,000 random histories.
`TestStaleReadIsFoundAfterManyConcurrentCalls` has a violation after 1,000 concurrent calls.
