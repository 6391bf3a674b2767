# Sweeps after the fixes of gaps

A change of the agent's writes or of the schedule changes every run with a link plan, so equal seeds are independent samples before and after it.

| Workload | First seed | Seeds | Failing seeds | Cause |
| --- | --- | --- | --- | --- |
| Gaps, before the fixes | 102000000 | 2,000 | None | |
| Gaps | 102000000 | 2,000 | 102000142, 102000576, 102000579, 102001582 | `rollback-voids-result` |
| | | | 102001846 | The checker took an adopted exit for [a new run](bug-late-report-loses-work.md) |
| Restores | 92004000 | 2,000 | 92004283, 92004558, 92005065 | A failure from before a rollback prevails: `restore-discards-unreplicated-work` |
| | | | 92005288 | A rollback after the inventory: `restore-misses-rolled-back-work` |
| | | | 92005413 | The disks with an acknowledged version were rolled back, and none has it |
| | | | 92005348 | Not traced. Its message is that of the first three |
| Gaps | 102002000 | 1,500 | 102002972, 102003047 | `rollback-voids-result`, from an image of the gap's first second |
| Fleet | 102000000 | 1,000 | 102000555 | A second process had the partner's identity: `late-report-loses-work` |
| Fleet | 102010000 | 2,000 | 102010236 | The partner of a rolled-back cell reported first: `late-report-loses-work` |
| Ground | 102010000 | 2,000 | None | |
| Pipelines | 102010000 | 400 | None | |
| Gaps | 102010000 | 2,000 | 102010729, 102010967, 102011522 | `rollback-voids-result` |
| Gaps, with all fixes | 102020000 | 1,500 | None | |
| Fleet, with all fixes | 102020000 | 1,000 | None | |
| Restores | | | 9100125, 103000237, 103004059, 103005354, 103006537 | Each has a rollback in a gap, and the ledger continues the branch from before it |
| | | | 103004739 | The ledger rightly took the rolled-back cell's claim, which had more work than the partner's failure. The checker excuses only the opposite choice |

Rollbacks fail more often than before. The simulation takes the image of a disk at any time of a gap, and one from its first seconds [now has a schedule](bug-early-reset-idles-cell.md).

## Pipelines of random shapes

The planner alone ran 150 sets of one to three pipelines on 2 to 6 cells. Each had 2 to 5 levels of 1 to 16 tasks of 100 to 1,000 W, exact durations, and one deadline at 1.3 or 1.7 times the end of a greedy list schedule, plus 8 s.

| Beside | Sets with an unfinished pipeline, at 1.3 | At 1.7 |
| --- | --- | --- |
| Nothing | 0 | 0 |
| A gap of 50 s on every platform, with 60 s more time | 0 | 0 |
| 40 jobs of 5 s for each cell, with a day of slack | 3 | 0 |
| Jobs of 2 minutes that fill every cell | 28 | 11 |
| The same, with a long backlog of them | 150 | 147 |

The last row is no fault of pipelines: a single task with the same urgency is rejected too, since in a long backlog a task for which the plan has no start postpones no running job, whatever its slack.
It is [`urgent-task-waits-behind-slack`](bug-urgent-task-waits-behind-slack.md). Four failures of the two rows above were traced. In two, a wide level needed more rounds than "Needed by" allows for. In two, the latest start of the pipeline
came before its first waiting task was urgent, so it was rejected without having tried to postpone a job. Both are [`wide-pipeline-starts-too-late`](bug-wide-pipeline-starts-too-late.md).

## At de06f548

1,000 seeds of each workload, from 106000000. Fleet, Eviction and Save passed. The first four were [traced and fixed later](bug-returned-work-is-discarded.md).

| Workload | Seed | Violation |
| --- | --- | --- |
| Ground | 106000275 | A task was rejected 0.2 s before its cell saved the result |
| Pipeline | 106000311 | A task restarted 0.06 s before its cell saved the result |
| Gap | 106000349, 106000843 | A point was discarded, after a rollback on its platform |
| Contention | 106000175, 106000682 | The rule on save time: `contention-loses-save` |
