# A restore discarded the point of a stage whose producer was collected

**Found by** the simulation, in restore seeds 82005143 and 90002413.

**How it showed.** A stage had begun on board. Its producer's result could not be copied before the finish, and was collected afterwards. The stage started from nothing.

**Cause.** The ledger recorded no version of a stage before its producers had committed, and cells delete what it does not record.

**Fix.** Nothing of a recovery point is visible, so a stage without an instance may now have one that precedes its producers. The finish adopts the newest, if a cell offers each result that it has read.
The rule on producers applies when the point is used: a new instance discards a point that has read another result than the committed one, and the ledger refuses a start from it.

**Checks.** The simulation checks the results that such a point has read at the stage's start, instead of at its adoption (`TestCheckerFindsAStageThatResumesFromAnUncommittedResult`).

**Test.** `planner.TestRestoreKeepsThePointOfAStageBehindAProducerThatIsCollected`.

**Cost.** One more pass over the listed versions of blocked tasks at the finish.
