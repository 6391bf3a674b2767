# A forecast's fall lifted an observed cut

**Found by** an independent test of the planner's fixes.

**Symptom.** A publisher omitted the steps that had begun, and observed 600 W. A task of 1,000 W started when the forecast fell from 2,000 W to 1,300 W.

**Cause.** One publication that agreed with the begun step erased it. The server also rounds the first step's start by the observation, so a cut shifted it by a millisecond, and it counted as a new step.

**Fix.** Without a begun step, the previous observation takes its role. Starts that differ by a millisecond are the same step; a first fix without that passed its unit test and failed on real processes. A contradicted step that begins in transit is kept too.

**Cost.** Any fall of such a publisher's observation caps its forecast until the next rise, or until the observation recovers.

**Tests.** `TestForecastFallDoesNotLiftACutAfterTheBegunStepWasOmitted` and `TestCutOutlastsAStepThatBeginsWhileItsPublicationIsInTransit` in `planner`.
