# The adapter never published the cut of a refused entry

**Found by** an independent test of the connectors. An entry cut its cell to 600 W, and also had a backplane rate above 1e13 or a wrong platform. 1,200 W stayed reserved.

**Cause.** The adapter checked the rate only for its sign, and drops an entry that the servers refuse.

**Fix.** Such a rate now stops the cell, like every other impossible value (`TestExcessiveBackplaneRateStopsItsCell`).

**A wrong platform.** The adapter bisects a request that is refused for one, and sends the entry again on the platform that the refusal names. It remembers nothing, so this holds after a restart, and a retired cell may still return on another platform. The servers now report a wrong platform before a wrong publisher, which could hide it.

**Cost.** Extra calls for each version while the file is wrong. The adapter depends on the text of the refusal, which `TestCutWithAWrongPlatformIsCommitted` checks against real servers.

**Tests.** Also `TestWrongPlatformHidesNoCut`, `TestWrongPublisherDoesNotHideAWrongPlatform` and `TestWrongPlatformOutranksAWrongPublisher`.
