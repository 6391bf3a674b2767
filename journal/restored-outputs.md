# A restored task waits for the cells' inventories

## Problem

After a restore, cells list their data, and the ledger adopts what is newer than the backup. Only a live task can adopt anything. The audit restored a backup that was 10 s old, and
found tasks with committed outputs that ended as rejected with none: their deadlines had passed, so the new leader rejected them before any inventory arrived. With a backup of some hours,
that is most of what has succeeded since. A dependency that had ended, or a cancellation, had the same effect.

## Options

| Option | Verdict |
| --- | --- |
| Let the object of a finished task adopt a version | It needs an object for every waiting program, shows a task that succeeded as rejected, and leaves a checkpoint that a requeue cannot use. Not built. |
| Revive the task when its data is found | Clients would see a finished task change. Not built. |
| Wait only until the last inventory | A cell that the backup lacks may register later. |
| Finish no restored task with data until the operator ends the restore | Chosen. It is an exception to P4, in a state that an operator began and attends. |

A cancellation cannot wait as long, because the manual advises repeating it before the restore ends. It is refused only while an inventory is due.

## What remains

A job that succeeded during the lost period is reported as failed with an unknown outcome, although its cell may still have the exit. After a forced recovery that lost no entry, the audit counted 18.
