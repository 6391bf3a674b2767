# A restore missed the work of a disk that was rolled back after its inventory

**Found by** the simulation: restore seeds 92000787, 92003936, 92004607 and 92007930 at 3e08a392, 103000707 at ab2970b5, and 103001267, 103004413 and 103007622 at 09a6f3e1.

**How it showed.** A cell sent its inventory, and then returned in a gap on a disk from the lost history. It continued a job under its grant. The task ran again, or was rejected.

**Cause.** One inventory stood for a cell until the finish, and after the finish only an instance of the backup could be collected.

**Fix.** Until a restored task has another instance, its fence names the last instance of the lost history that any cell reports.

| The cell | Now |
| --- | --- |
| Registers another process before the finish | It owes another inventory |
| Had a dispatch that the backup lacks | Its inventory lists that, and the task awaits it in a gap, as it does for a dispatch of the backup |
| Offers a result after the finish, also after a forced one | The task collects it |
| Reports a point after the finish, of a claim that began after the restore | It becomes a replica, and the task resumes from the point |

The first attempt at the last row recorded nothing, since the point's receipt names a grant of the lost history. The planner now replaces that receipt. The data is there, because a cell deletes nothing until its contact report has an answer.
The second attempt took only points of the cell's present process, and lost one to a further reset (seed 104001445).

**What remains** is part of `rollback-voids-result`. A disk whose dispatch had ended in the lost history is not awaited, with or without a restore, and its work is void once the task has another instance.
In seed 104000133 the disk that sent the inventory had been rolled back to before the dispatch, and a later image then ran the job. No record of that dispatch existed, so nothing could await it.
Having partners list dispatches too did not help, since their schedules have only the object.

**Cost.** `finish` waits for one more inventory from each agent that restarts. A task whose lost dispatch is on a silent cell waits for up to four times its run time, and at most 5 minutes.
A failure that is collected after the finish, of a task that has failed before, may use no attempt: the restore may have counted it from a copy.

**Tests.** In `planner/restored_rollbacks_test.go`, and `TestInventoryListsTheDispatchesFromBeforeTheRestore`.
