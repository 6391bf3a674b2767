# A stage that began on board could not resume in a later gap

**Found by** two testers, on real processes.

**How it showed.** After a reset or a handoff in the next gap, the stage did not start until contact, and was rejected.

**Cause.** An instance under a claim locates its inputs from what the servers had answered. They were never asked for an input that came from a producer on the same cell.

**Fix.** A start adds those sources to the cell's list, which is stored with the schedule and passed to the partner. The input cache is keyed by content, so the entry is found under either source.

**Tests.** `inputs.TestStageThatBeganOnBoardResumesAfterAResetInTheNextGap`, on real processes. The simulation has no inputs.

**Cost.** None.
