# A restore discarded points and results that had one copy

**Found by.** The simulation's [ground truth](ground-truth.md), which only counted these cases: 91 in 3,815 restore seeds at 55d6251e. It now fails on them.

| Cause | Fix |
| --- | --- |
| An inventory had only the count of a version's outputs, so one with staged outputs could not be a recovery point | The label lists them, and the adoption takes the version as a point |
| Only the backup's instance could be collected | A cell's offer of a later success replaces the task's fence |
| A stage had run on board behind a producer without data, whose success no inventory lists | The stage's ancestry names that producer, which shows its success and that of its own dependencies |
| A task without data started again at once, while its cell was in a gap | The restore's fence has the wait of any other |
| A stage was rejected, or ran again, while its producer's result was being collected | It is collected behind that producer |
| A partner saved a point under its claim just after its inventory | The inventory waits until the claim is refused |
| A disk from before the restore used its grant again in a later gap, and the task was rejected meanwhile | The rejection awaits the silent cell of a restored dispatch, even if that has stopped the job |
| A result had one copy, since its own cell was rolled back, so it could not be collected either. In restore seeds 90001467 and 91001180 it had been acknowledged | It counts as possibly acknowledged: the task adopts it, and `finish` waits for its holder |

The first fix replaces [the points that the leader kept in memory](bug-restore-discards-staged-point.md). Those came from the jobs' records, which can outlast their data: 4 of the same
seeds recorded a point that its holder had deleted. After a restore with every inventory, the ledger takes no other earlier point, except one that a rolled-back disk has saved since under
the backup's grant. That also ends `restore-records-later-point`, which failed 3 of those seeds. After `finish --force`, a late cell's point is still taken if it continues the chain.

**Options that lost.**

- Leaving such a success out, so that the task at least keeps the claim of the rolled-back cell. That passed two seeds, and lost the acknowledged result of the third.
- Adopting every result with its single copy. If that cell then dies, [the earlier outputs are gone too](bug-restore-adopts-version-of-dead-cell.md).
- Recording the deadline as the time at which a restored dispatch stops. The wait for a dead cell counts from that time, so it lasted until the deadline (`TestRestoredDispatchRunsAgainIfTheCellWithItsResultDies`).
- Letting every dependency of such a producer succeed. One that tolerates failures may have run behind a failed one.
- Collecting a producer without data from its cell's offer. It fails if the lost history had taken that result, or the producer has started again.

**Cost.** About 100 bytes of a label for each unacknowledged output, up to 64 outputs. A started task without data waits for its cell for up to four times its run time.

**Checks.** The rule on collection accepts an instance of the lost history that follows the backup's last. `isReleasedByLostHistory` was reviewed by someone who did not write it. Its three cases are right, since such a cell obeys a committed
schedule. The first also holds for a cell that knows of the restore, which looked too wide. A narrower version failed seed 91003565, in which a check of the acknowledged result had begun
before the cell connected, and deleted the replaced version just after. So it is unchanged. `TestCheckerAllowsADeletionInARestoreOnlyOnTheWordOfTheLostHistory` shows that the rule can still fail.

On real processes, a `--local` point with a staged output, of a job that had started after the backup, was lost at 55d6251e, and is now kept (one run each).

**Later work.** [Rival runs after a rollback](bug-restore-misjudges-claims.md), [a rollback after the inventory](bug-restore-misses-rolled-back-work.md), and [the point of a stage](bug-restore-discards-stage-point.md).

**Tests.** Those in `planner/restored_points_test.go` and `planner/restored_results_test.go`.
