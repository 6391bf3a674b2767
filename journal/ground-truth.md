# The simulation knows what is on the disks

**Problem.** Independent tests lost finished results and confirmed points in gaps with a single fault, while hundreds of thousands of seeds passed. The checker followed the ledger, so it could not miss
what the ledger had never learned. It also excused any restart whose reason was `CELL_LOST` or `INSTANCE_RESTARTED`. The fleet workload had no drain, wipe or maintenance inside a gap, no reset
that outlasted a contact, and it deleted forgotten records durably.

**Rule.** `saved_work_checker.go` notes each success and point when its record reaches a disk. Only a fault destroys one: a wipe, a rollback, corruption, or a second process with the cell's identity.
A deletion by the agent does not. The work is discarded if its task is rejected, or starts again from something older. That is a violation once its cell is back, except in these cases:

| The task need not use or await the work if | Because |
| --- | --- |
| It was cancelled, its producer was lost, or it exited after its limit | The work is void |
| The ledger has a later version, or one of another branch after a rollback | Only one branch can commit |
| It restarts, and the cell is quarantined, or has failed outside a gap with unreported work | Work may be recomputed, and nothing tells the ledger of it |
| It restarts, and the cell returns later than the [documented wait](../docs/checkpoints.md#resuming) | Waiting would not have helped |
| It is a point of a stage whose producers had not committed | The ledger cannot record it; see [Stages](../docs/dispatch.md#stages) |
| It is a result without data, of an instance that a backup lacks | No inventory lists it |

The rule reads no reason code. A producer counts as lost if the cell has really started the stage behind it, so that also holds for a dispatch that a backup lacks. A silent or quarantined cell never excuses the rejection of a job that had succeeded.

**Triggers.** They are in a workload of their own, `TestGapWorkload`, because another random draw in the fleet workload would change what every recorded seed tests.

**Wrong guesses.**

- The first draft required the cell to be connected at the discard. That misses every case in which the ledger does not wait.
- Whether the job was dispatched looked like the condition for a wait. But jobs are dispatched before a gap, and their cells also fail outside one. The condition is the silence since a gap.
- A recorded point must be judged when the ledger gives it up. It cannot be recorded twice, so a cell that returns before the restart brings it in vain.

**Results.** The rule began as counters with wider classes, so the rows are not strictly comparable.

| Code | Seeds | Discarded |
| --- | --- | --- |
| With [points kept through exits](bug-exit-replaces-point.md) | 400 of gaps, 400 of the fleet | 67 points and 19 results; 69 and 138 |
| With the rules of dispatches and fences, and the fixes below | 3,000 of gaps, 2,000 of the fleet, 500 of evictions, 100 of pipelines, 400 of contention | 2 points and 2 results, of 170,000 |
| The same | 800 of restores | 35, of 35,000 |

It found that [an eviction dropped points](bug-eviction-drops-point.md), that [a stop in a gap](bug-stop-in-gap-discards-work.md) did not wait, and that [a handoff started early](bug-handoff-starts-early.md).
It also found that a restore reran nearly every finished job without data, that the ledger relied on one of the two holders of an offered result, that a drain or a quarantine ended the wait for a result,
that a registration omitted the point of an adopted claim, and that a forgotten record could name a deleted point.

**Open.**

- `late-report-loses-work`, the four cases of the second row. In two, a cell is declared lost around a gap, and its task restarts without the wait. In one, an evicted job finishes, no report of it reaches the
  leader, and the task is rejected. In one, a rolled-back source finishes a job that its partner has lost. Three rounds of fixes to the fences removed the others. [These and later cases are fixed](bug-late-report-loses-work.md).
- `restore-discards-unreplicated-work`, the third row. These cases are counted, and do not fail a run. A restore keeps a version with staged outputs only if it can copy it to the checkpoint's holders. In the seed
  that was traced, that copy was never made. The cell's contact report has the whole point, but arrives before the ledger has chosen a checkpoint. [Recording it after the restore](bug-restore-discards-staged-point.md) has removed most cases. [They now fail a run](bug-restore-discards-unreplicated-work.md).

**Tests.** `TestCheckerFindsSavedWorkThatNoReportNames` plants an agent that loses its records, and expects no violation from a wipe.
