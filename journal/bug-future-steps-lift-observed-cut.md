# A forecast of only future steps lifted an observed cut

**Found by** a review of the [fix for ramps](bug-observed-cut-during-ramp.md).

**Symptom.** A publisher observed 600 W each second, and forecast about 1,800 W from half a second later. Between any two publications, 600 W were reserved against 400 W that jobs could use.

**Cause.** A cut was recognized only against a step of the same publication that had begun. Without one, the first step looks like a sunrise.

**Fix.** The step that has begun is taken from the cell's previous record. Capped limits no longer show what was forecast, so the telemetry keeps the contradicted forecast for as long as the contradiction lasts. A first step at a new time counts as a rise: a publisher that postpones a sunrise must not lose the whole sunlit period.

Postponing every imminent rise needs no state, but would revoke the windows at each sunrise of a correct publisher.

**Cost.** A contradicted cell's record has its forecast twice. The field needs version 3 of the directory. The first step after an unforeseen cut at first still counted as a rise, which [was a bug](bug-forecast-fall-lifts-cut.md).

**Tests.** `TestObservedCutHoldsIfTheForecastHasOnlyFutureSteps` and `TestPostponedRiseRemainsInAForecastOfFutureSteps` in `planner`.
