# A stage ran outside its platforms

**Found by.** An independent test of plans.

**How it showed.** Before a planned gap, a consumer with `platforms: [p1]` was dispatched to its producer's cell on p0, and succeeded there.

**Cause.** Other paths take their cells from the pools of the task's platforms. The dispatch of stages offers one cell directly, and neither `CanHost` nor the ledger compared its platform.

**Fix.** `CanHost`, which every placement passes, checks the platform. `Apply` refuses a new instance, window, move target or partner outside the platforms or the requirements, and the end of a wait while a dependency is unfinished. Entries that an earlier release has committed are exempt.

**Test.** `TestStageIsNotDispatchedOutsideItsPlatforms`, `TestLedgerRefusesWhatASpecForbids` and the simulation's `checkSpec`.
