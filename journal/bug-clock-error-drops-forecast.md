# A forecast published during a clock error lost its cuts

**Found by** a review of the rewind of ledger time.

**How it showed.** After ledger time was set back, a cell's limits were above a cut that its last forecast had announced.

**Cause.** A publication keeps only the steps from the present on, and the wrong present was past them all. The rewind takes the lowest limit that the record still has.

**Fix.** A publication also records the lowest limits of the steps that it drops, and the rewind includes them. Keeping the steps themselves would enlarge the record for a rare case.

**Cost.** Until its next publication, the cell has its lowest limit throughout. The field is written only with version 3 of the directory.

**Test.** `planner.TestForecastCutThatIsPublishedDuringAClockErrorSurvivesTheCorrection`.
