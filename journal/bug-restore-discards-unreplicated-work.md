# A restore discarded points and results that had one copy

**Found by.** The simulation's [ground truth](ground-truth.md), which only counted these cases: 91 in 3,815 restore seeds at 55d6251e. It now fails on them.

| Cause | Fix |
| --- | --- |
| An inventory had only the count of a version's outputs, so one with staged outputs could not be a recovery point | The label lists them, and the adoption takes the version as a point |
| Only the backup's instance could be collected | A cell's offer of a later success replaces the task's fence |
| A stage had run on board behind a producer without data, whose success no inventory lists | The stage's ancestry names that producer, which shows its success and that of its own dependencies |
| A dispatched task without data started again at once, while its cell was in a gap | The restore's fence has the wait of any other |
| A result that could be neither adopted nor collected still refuted the claim of its rolled-back cell, so both were lost | Such a result is left out first |

The first fix replaces [the points that the leader kept in memory](bug-restore-discards-staged-point.md). Those came from the jobs' records, which can outlast their data: 4 of the same
seeds recorded a point that its holder had deleted. After a restore with every inventory, the ledger takes no other earlier point, except one that a rolled-back disk has saved since under
the backup's grant. That also ends `restore-records-later-point`, which failed 3 of those seeds. After `finish --force`, a late cell's point is still taken if it continues the chain.

**Options that lost.**

- Adopting a result with its single copy. If that cell then dies, [the earlier outputs are gone too](bug-restore-adopts-version-of-dead-cell.md).
- Collecting a producer without data from its cell's offer. It fails if the lost history had taken that result, or the producer has started again.

**Cost.** About 100 bytes of a label for each unacknowledged output, up to 64 outputs. A dispatched task without data waits for its cell for up to four times its run time.

**Checks.** The rule on collection accepts an instance of the lost history that follows the backup's last. It has no other change.

**Still open.** A job fails and copies its result, its cell is rolled back, and it then succeeds under its grant. If the failure was acknowledged just before the loss of the servers, the inventories are the same,
and the failure must stay. No restore can tell the two apart.

**Tests.** Those in `planner/restored_points_test.go` and `planner/restored_results_test.go`.
