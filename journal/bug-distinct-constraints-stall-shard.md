# Waiters with distinct lists of platforms slowed a whole shard

**Found by.** An independent test of limits.

**How it showed.** 24,000 tasks waited for a GPU, each on another 8 of 20 platforms. Another tenant needed 30 to 37 s instead of 0.2 s to submit 2,000 tasks, and most were rejected.

**Cause.** Each distinct set of platforms, requirements and fraction had a pool of queues, in a list that every submission and every visit of a cell scanned.

**Fix.** A pool is identified by the cells that it serves, and by whether its waiters need devices. A task that names platforms is in one pool for each, as a task without requirements always was. The fleet therefore bounds the number of pools, and a cell lists its own. A fill compares the fractions. The submissions now take 0.3 s.

**Not chosen.** An index of the old pools by cell would still give each cell 9,600 of them. A limit on distinct specs would refuse plain use.

**Test.** `TestFleetBoundsTheConstrainedPools` and `TestCellThatGetsDevicesStartsTheirWaiters`.

**Cost.** The first cell with new labels or devices on a platform makes the leader queue the waiters with requirements again, once.
