# The adapter never published the cut of a refused entry

**Found by** an independent test of the connectors. An entry cut its cell to 600 W, and also had a backplane rate above 1e13 or a wrong platform. 1,200 W stayed reserved.

**Cause.** The adapter checked the rate only for its sign, and drops an entry that the servers refuse.

**Fix.** Such a rate now stops the cell, like every other impossible value (`TestExcessiveBackplaneRateStopsItsCell`).

**[Fixed later](doubtful-telemetry.md).** A first fix of `wrong-platform-hides-cut` (`TestWrongPlatformHidesNoCut`) failed. The adapter bisected a refused request, and sent the entry again on the platform that the refusal named.
An independent test showed three faults, so it was undone:

- A mistyped cell name bound another platform's cell to this adapter, and the cuts of that cell's own adapter were then refused.
- 320 wrong entries among 640 delayed the cut of a correct one from 0.15 to 2.7 s.
- A platform that is no valid name still hid the cut.
