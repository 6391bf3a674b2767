# Cells idled through a gap while the tiles of a pipeline waited

**Found by** a tester, on real processes.

**How it showed.** Three of four cells had a gap that ended 32 s before 190 tiles were needed. Only 12 tiles were dispatched for its 96 slots, and the pipeline was rejected. The same tiles without a consumer succeeded.

**Cause.** There were two. A stage [avoids a gap](mission-at-full-size-goodput.md) if other cells have room for it, and every tile counted the same room.
And the fill of a gap skipped every waiter whose rank precedes the start in question, as expired. The stages of a pipeline that has begun rank after a quarter of their slack.

**Fix.** A stage that the planned contact serves in time avoids the gap only if the timely cells can supply all stages that are due as soon. The fill tests the first eight early waiters of a queue by their target start, before it skips the rest.

**Tests.** `planner.TestTilesThatTheCellsInContactCannotFinishFillAGap`, which needs both changes. From 40 to 230 tiles succeed in that setting, also beside 40 unrelated jobs. On real processes, 120 tiles were dispatched, and the last task ended at 64 s of 85.

**Cost.** About 0.005 of the mission's goodput, since its stages are more often exposed to a missed contact. Each row is the mean of seeds 31 to 36 on 24 cells in the evaluator, where one run varies by about 0.005.

| Option | Goodput |
| --- | --- |
| Before | 0.764 |
| The fill alone | 0.761 |
| Both, with half of the supply of the cells that have room, for every stage | 0.754 |
| The same, only if the planned contact is in time | 0.757 |
| The same, but those stages take only what other waiters leave of the gap | 0.757 |
| Chosen: 90% of the supply of all timely cells, only if the planned contact is in time | 0.759 |
