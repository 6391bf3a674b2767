# A finished stage was discarded when a partner delivered its producer's result

**Found by.** Two independent tests, of gaps and of the core.

**How it showed.** Both stages succeeded on board, and their cell then degraded. If its partner reported first, the second stage was rejected for a dependency that "has not finished".

**Cause.** The partner delivers a result under the handoff epoch, and the planner took each new epoch of a producer for a second run.

**Fix.** A stage follows a producer's instance that only delivers a result. At its own commit the ledger [compares digests](version-ancestry.md).

An earlier lead, of a stage that outlived its producer's epoch, has not recurred. The simulation now checks that after every transaction.

**Test.** `TestStageFollowsAProducerWhoseNextInstanceOnlyDeliversItsResult` and `TestStageIsFencedIfItHasReadAnotherResultThanTheCommittedOne`.
