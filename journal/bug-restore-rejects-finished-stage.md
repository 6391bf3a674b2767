# A stage stopped waiting for its result although it could not run again

**Found by** the simulation, in restore seed 92004868. That run has no restore, so the name was a wrong guess.

**How it showed.** A stage had finished on board. It was rejected 5 s before its cell returned with the result.

**Cause.** The stage was collecting in place of a rejection when its deadline was extended. It then had the time to run again, so it gave up the wait. But its producer was on the same silent cell, and a stage that waits keeps no record of its fence.

**Fix.** A stage never leaves a collection by itself in order to run again. It is fenced with a producer that does.

**Tests.** `planner.TestCollectingStageWithALaterDeadlineWaitsAsLongAsItsProducer`. With only this change, the seed passes on the commit at which it failed.

**Cost.** None.
