# The leader crashed on a stage that an evacuation had just recalled

**Found by** a developer, with seed 83000549 of the restore workload at `836fbbe3`.

**Cause.** An evacuation first lists the jobs to move, and then moves them. The move of a late producer recalled its stage, which was later in the list and now had no cell.

**Fix.** The evacuation skips a task that has left the cell or is stopping.

**Test.** That seed passes at that commit with the fix alone. No test shows it on later code: a recall is now a stop, which leaves the stage on its cell unless it is deferred and within 3 s of its deadline.
