# An eviction at contact discarded the points of the gap

**Found by.** The simulation's [ground truth](ground-truth.md), in 2 of 1,000 seeds of the gap workload.

**How it showed.** A job saved points in a gap, and outlasted its reservation. At contact the planner evicted it. It restarted from a version before its last confirmed point, on the same cell.

**Cause.** The agent ends an evicted instance 100 ms after it sees the record, and dropped the point with it. The report of that point could still be behind a copy or a capture.

**Fix.** The job's record keeps the point for as long as the schedule shows the instance, and the answer to the eviction carries it, as an [exit does](bug-exit-replaces-point.md).

**Test.** `TestEvictionAtContactReportsTheLastPoint`, and the rule on saved work in `TestGapWorkload`.

**In contact too.** In save seed 77000252, a job waited 12 s in a checkpoint call, because a maintenance had left too few holders. Its reservation ended meanwhile, and the eviction discarded the captured version with all of the job's work.
An evicted instance now makes such a version its point (`TestEvictionReportsAVersionThatLacksItsCopies`).
