# A restore guessed at acknowledgements that the cells had seen

**Found by.** The simulation: contention seeds 77000202 and 81001169, and restore seeds 81000083 and 81002190, at 55d6251e.

**How it showed.** An acknowledged result was lost, with its committed outputs.

- A job failed with an attempt left, but without the time for it, so the failure was final. During the restore its tenant extended the deadline, and the restore retried the job.
- A timeout was final in the lost history, and counted as revoked in the restore.
- A claim that began from nothing was acknowledged. A holder in a gap still had the result of the run before the rollback, which the restore preferred.

The first case repeats on real processes: at 55d6251e the `FAILED` task was `RUNNING` after the restore, and it now stays `FAILED` (one run each).

**Cause.** A restore inferred each acknowledgement from copies and deletions. A job without a checkpoint deletes nothing, so it left no trace. Yet its holders had the answer in their last schedule.

**Fix.** When a reconciliation begins, a cell remembers the acknowledged version of each object, and marks it in its inventory. A marked version is never retried, refuted or passed over for its lack of copies.

| Option | Result |
| --- | --- |
| Decide the exit without the updates that follow the restore | Covers only the first case, and needs the spec from before each of them |
| A mark on the holders' disks | One more sync for each checkpoint on three cells. Not built |
| The marks in the agent's saved history | Rewrites an entry for every object each 10 s. Not built |
| **In memory, from the schedule** | Chosen. It costs nothing until a restore |

**Limit.** The inference remains for an acknowledgement that no holder has seen, or if every holder that has seen it restarts before its inventory.

**Tests.** Those in `planner/restored_acknowledgements_test.go`, and `TestInventoryMarksOnlyWhatWasAcknowledgedBeforeTheRestore`.
