# Each election postponed the withdrawal of a missed rise

**Found by** a review of the planner, and reproduced by an independent test: 1,200 W stayed reserved under a limit of 400 W for 6.6 s after one leadership transfer, and for 18.7 s after four.

**Cause.** Every election and reconnection gave the publisher 5 s more. The expiry of telemetry had the same mistake.

**Fix.** `addPublisherGrace` adds the grace at most once to a due time: 2 s to a rise, which is then withdrawn within 4 s, and 5 s to a validity. A leader whose term
begins after that bound follows an outage, and grants the grace from its election. Without it, every recovery would shed the whole fleet just before the publishers reconnect.

**Tests.** `TestElectionsDelayTheWithdrawalOfARiseByLessThanThePromise` and `TestElectionsDoNotPostponeStalenessForever` in `planner`.
