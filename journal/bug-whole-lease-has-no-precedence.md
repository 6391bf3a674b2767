# An overrun with a whole lease had no precedence

**Found by** the developer who worked on [the cost of overruns](bug-overruns-cost-exact-tenants.md).

**How it showed.** In a long backlog, an overrun whose lease had full power until its deadline lost that power to the next new task. One whose lease was shorter kept it.

**Cause.** The precedence read the index of a cell's slowed jobs, and a job with a whole lease is not slowed.

**Fix.** Each cell has an index of its overruns. A first attempt had cost 0.009 of goodput and saved no more jobs, and was not kept.

**Test.** `TestOverrunWithAWholeLeasePrecedesNewTasks`. `TestOverrunDelaysNoWaitingTask` had passed only because of the bug, since the manual promises that delay.
It is now `TestOverrunDelaysOnlyALongBacklogUntilItsPrecedenceEnds`. That keeps the former bound for a short backlog and for critical tasks, and otherwise requires the delay until four times the job's duration, and no more.

## Measured

The missions have only false durations, on 8 cells for 6 hours, with the seeds 112001 to 112004. The last column is [the measurement of incentives](incentives.md) on six seeds from 112001, in which exact tenants finish 0.468 among other exact ones.

| Precedence | Goodput | Started underdeclared jobs that finish | Exact tenants finish, if all others run 1.5 times as long |
| --- | --- | --- | --- |
| Before | 0.949, 0.943, 0.927, 0.920 | 0.881, 0.925, 0.921, 0.956 | 0.450 |
| With whole leases (chosen) | 0.947, 0.940, 0.921, 0.919 | 0.889, 0.953, 0.942, 0.971 | 0.453 |
| The same, only within the tenant | 0.933, 0.929, 0.928, 0.923 | 0.679, 0.682, 0.768, 0.798 | 0.494 |

**Cost.** 0.003 of goodput in those missions.
