# An instance that had not started never left a cell without a sensor

**Found by** an independent test of checkpoints.

**Symptom.** The sensor failed while an input was fetched. The job stayed `MOVING` on that cell although eight others were idle.

**Cause.** A move begins once the instance runs, which needed data that the cell could no longer receive.

**Fix.** An instance that is to move reports that it has not started. If its cell cannot receive, the planner fences it and places the task again. It has no work to lose.

**Tests.** `core.TestInstanceThatMustMoveReportsThatItHasNotStarted` and `planner.TestInstanceThatHasNotStartedLeavesCellThatCannotReceive`.
