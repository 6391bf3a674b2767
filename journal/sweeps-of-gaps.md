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

Rollbacks fail more often than before. The simulation takes the image of a disk at any time of a gap, and one from its first seconds [now has a schedule](bug-early-reset-idles-cell.md).
