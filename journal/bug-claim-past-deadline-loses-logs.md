# A job that continued on board lost its logs and its state at its deadline

**Found by** a tester, on real processes.

**How it showed.** After a reset or a handoff, a job had not exited by a deadline inside the gap. Without the fault it fails with its logs and its state. With it, the task was rejected, `task logs` printed nothing, and a requeue began anew.
A cancellation in the gap lost the logs of the granted epoch too.

**Cause.** A timeout is provisional, so the claim did not report it as an end, and a claim without time left is not adopted. And only the epoch in the ledger was ever named as having unsaved logs.

**Fix.** A claim carries its timeout. Unless the limit was raised, the planner adopts it as ended, and its exit commits like any other. A limit that is raised after that adoption makes the exit an interruption.
A claim also says whether it has logs. If it will commit nothing, the object names them, also after the task has finished. A cell deletes no object until its contact report is answered.
Not chosen: naming both granted epochs at each fence. Most are never used, and a reader would be warned of logs that never existed.

**Tests.** `planner.TestClaimThatHasTimedOutInAGapDeliversItsExit`, `TestClaimThatHasTimedOutContinuesUnderALaterDeadline` and `TestCellKeepsTheLogsOfAClaimThatIsNotAdopted`. On real processes, a timeout and a cancellation kept all lines after either fault, in one run each.

**Cost.** One transaction for each such claim. A claim that is rejected before it has done its declared work still loses its points, as any rejected task does.
