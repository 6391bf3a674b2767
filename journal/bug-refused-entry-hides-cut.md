# The adapter never published the cut of a refused entry

**Found by** an independent test of the connectors. An entry cut its cell to 600 W, and also had a backplane rate above 1e13 or a wrong platform. 1,200 W stayed reserved.

**Cause.** The adapter checked the rate only for its sign, and drops an entry that the servers refuse.

**Fix.** Such a rate now stops the cell, like every other impossible value (`TestExcessiveBackplaneRateStopsItsCell`).

**Open.** `wrong-platform-hides-cut` (`TestWrongPlatformHidesNoCut`) was not reached. Publishing the cell as stopped under its previous platform needs care, since a retired cell may rightly return on another.
