# A job that lost its quota stayed deferred past its deadline

**Found by** the black-box audit, and separately by independent tests of the planner and of the whole system. A job's platform was silent, its planned work was over, and a critical task took its quota. It was still deferred 20 s after its deadline.

**Cause.** A started task had a deadline timer only while it had uncovered work.

**Fix.** `needsWaiter` holds for every task whose decision does not accept it, whichever path has deferred it.

**Test.** `TestJobThatLosesItsQuotaAfterItsEstimatedEndIsDecidedBeforeItsDeadline` in `planner`.
