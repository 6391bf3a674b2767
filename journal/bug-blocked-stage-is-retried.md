# The return of a cell placed a blocked stage

**Found by** the simulation, in restore seed 113003507.

**How it showed.** After a restore, a stage had [a point behind a producer that was still collected](bug-restore-discards-stage-point.md). When the point's cell reconnected, the planner tried to start the stage, and the ledger refused the transaction.

**Cause.** `Planner.RetryTask` retried any waiting task. The backlog's own timers skip one that waits for dependencies or an approval.

**Fix.** `RetryTask` skips those too.

**Cost.** None.

**Test.** `TestReturnOfTheCellWithItsPointDoesNotStartABlockedStage`.
