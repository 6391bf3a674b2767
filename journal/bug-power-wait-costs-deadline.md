# A drain's wait for power cost a task its deadline

**Found by** an independent test of the latest fixes, as `power-wait-costs-deadline` and `power-wait-enters-maintenance`. Both are regressions of [the wait for power](bug-short-cut-discards-grace-period.md).

**Symptom.** A drained job lost its power during its grace period. A restart had 7 s of slack, but the move waited 10 s, and the task was rejected.
A move also waited 10 s inside a maintenance window, so a switch-off stranded its job.

**Cause.** `computePowerTimeout` judged by `GraceDeadline` whether a restart fits. That has margins, and already counts the work since the move began as remaining. A restart that fitted was judged not to, and got the longest wait.
The timeout also ignored maintenance windows, in which power cannot return.

**Fix.** The task's deadline decides whether a restart fits. The wait also takes at most half of the time until the cell's first maintenance window. The planner keeps the windows sorted.

**Cost.** A job with little slack or a near maintenance waits less or not at all, so a short cut can discard its unsaved work. A window that has ended also prevents the wait until the planner's next check removes it.

**Tests.** In `core`: `TestEvacuationStopsWaitingForPower/restart_fits_without_margin` and `TestEvacuationStopsWaitingForPowerBeforeAMaintenance`.
