# A restore undid cancellations, updates and requeues

**Found by** a review of the known limits, and an independent test of restore.

**How it showed.** A task that was cancelled after the backup ran again, and one with an extended deadline was rejected for the old one. A requeued
task that had not started went from decision version 5 back to 1, and its next requeue issued version 2 again.

**Cause.** Only stored versions came back from the cells. None of these changes stores one, and those of a waiting task reached no cell at all.
A restore raised only the counters of live tasks.

**Fix.** The leader sends a notice of each such commit to three connected cells, which return it in their inventories. The shard repeats those whose
sequence lies between the backup and the restore: [in the order of their commits](bug-restore-notices-without-order.md), and a cancellation after the task has adopted its outputs. A change
that a user makes during the reconciliation wins. If no notice survives, the next requeue of a task from the backup raises its counters.

Telling only a task's own cell would have missed waiting tasks. Awaiting the cells' disks before the reply would have made every cancellation depend on the links.

**Cost.** Three small messages for each change, and about 4 MB for a cell's 32,768 notices of cancellations, or several times that for requeues. An agent
rewrites one file at most every 10 s. [The manual](../docs/backup.md#what-a-restore-does) states which changes are still lost.

**Tests.** `TestTaskThatWasCancelledAfterTheBackupDoesNotRunAgain`, `TestUpdateAfterTheBackupSurvivesARestore`, `TestNoticeRepeatsTheRequeueOfATaskThatHasNotRun`,
`TestRequeueAfterARestoreRepeatsNoVersion`, `TestCancellationReachesThreeAttachedCells` and `TestHistoryOutlastsARestart`.

**Second case.** An independent test of the operator's tools cancelled jobs during `umbra job commit-output`. After a restore they had an output that was never
acknowledged, because its version had three copies. A cancellation's notice now names the last acknowledged version, and the task adopts no later one. The
test is `TestLostCancellationKeepsTheOutputsThatPrecededIt`. That test of the tools also saw a cancelled job resume once, before notices existed; that was not reproduced.
