# State that left a failing cell had one healthy copy, and was never acknowledged

**Found by** independent tests of the known issues and of checkpoints.

**Symptom.** A job moved off a degraded cell, that cell and the target died, and the job started again from an empty directory. Another job saved on its stop signal, found no target, and was
later rejected; its state, output and logs were deleted although no disk had failed.

**Cause.** Every move off a degraded cell ended with a recovery point on one receiver. Nothing ever made a point a checkpoint, and a task's points end with it.

**Fix.**

- A job whose backplanes can acknowledge its state, which is any job that takes no periodic points, now moves with the full chain, as in a drain. It uses one receiver only if no chain can be formed.
- Otherwise the point is marked as a handoff, and every replica fetches it. Once it has the required copies, a transaction makes it the checkpoint and commits its outputs. The ledger accepts
  that from any epoch, because the point passed the fence when it was recorded; it is written only with version 3 of the directory. If the job has saved a later point by then, the copies stay as points.
- A source keeps the logs of a deferred job until that acknowledgement.

**Cost.** A move of the first kind runs at the rate of the slower of two receivers, and a pinned job crosses its backplane twice, as in 0.1.0. A large state is copied once more after its evacuation.

**Still open.** A large state has one healthy copy until the evacuation has ended and the fetches are done. The full chain would close that window, but with it ten minutes of warning saved a third of a cell's
jobs ([state first](state-first.md)). That trades a loss that takes two failures for one that takes only the announced failure. A [later attempt](open-issues-moves.md) confirmed that.

**Tests.** `planner.TestMoveFromDegradedCellSurvivesLossOfSourceAndTarget`, `TestHandoffPointIsAcknowledgedOnceItHasItsCopies` and
`TestDegradedCellKeepsLogsOfTaskCancelledBeforeItsHandoffIsAcknowledged`. `TestMoveOfLargeStateSurvivesImmediateLossOfSourceAndTarget` is expected to fail.

**Measured.** With all fixes of this release, `bench/run -s 401 evacuation-cold` takes 30.8 to 31.2 s, against 24.5 to 24.7 s at d9c0714, in three alternating runs each.
The longest pause is 1.3 to 1.4 s instead of 0.05 s, and the host uses half as much CPU time again. The share of this fix alone was not measured.
