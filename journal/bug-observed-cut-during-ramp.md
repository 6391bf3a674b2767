# A forecast lifted an observed cut

**Found by** an independent test of the planner. A publisher forecast a falling ramp in steps of 1 s, and observed 600 W in every publication. The ledger kept about 1,800 W and 1,200 W of reservations.

**Cause.** `advanceObservation` excused an observation below any step that had begun in the last second, also a falling one. Even without that, the forecast's next step
replaced the observed limit, so each step of a falling ramp acted as a rise until the next publication.

**Fix.** An observation is excused only if it is at least the limit before the step, so that it can have preceded a rise. A resource that is observed below the step that has begun
stays capped until the forecast really rises (`capContradictedSteps`). If that step is less than 5 s old, the cap holds for at least 5 s: otherwise a rising ramp would lift the cut between any two publications.

**A failed attempt** ignored every rise within 5 s. An independent test of the fix showed that a reading 1 W too low, just before sunrise, then removed the whole sunlit period. Postponing every such rise by 5 s still revoked its windows each second.

**Cost.** After an unforeseen cut, nothing is booked on the forecast's higher steps before its next rise.

**Tests.** `TestObservedCutHoldsDuringAForecastRamp`, `TestLowReadingDoesNotDropAnImminentRise`, `TestLowObservationOnlyPostponesAnImminentRise` and `TestLaterRiseRemainsAfterAnObservedCut` in `planner`.
