# Promises about restores

| Conflict | Outcome |
| --- | --- |
| No acknowledged checkpoint is lost, but a backup holds none | Checkpoints stay on the cells, and the loss of servers destroys none. A copy in the backup would protect only what was acknowledged before it. The guarantees state the condition. |
| The same promise, and a forced finish | A forced finish no longer discards data that awaits an upgrade, and an ordinary one also waits for cells that the backup lacks. Forcing it declares the silent cells destroyed; otherwise one dead cell would stop the shard for good. |
| The same promise, and the release of a finished task's state | The promise protects what a job can resume from. A succeeded or cancelled task never resumes, and keeps its outputs. The guarantees now say so. |
| Each acknowledged task has one current decision, but a restore loses later ones | Cancellations, updates and requeues now [survive](bug-restore-loses-task-changes.md), and a success no longer becomes a failure at a forced finish. A task that was submitted after the backup is still lost: a waiting one was only on the servers, and [recovering started ones failed](#tasks-that-the-backup-lacks). The guarantees state the condition. |
| Versions have no gaps, but a restore makes one | The gap must stay. Nothing knows the last version that a client saw, and repeating one would give it two contents. The API's texts and the guarantees now name the exception. |

## Tasks that the backup lacks

No restore can keep them all. While the cells are cut off, the servers acknowledge a submission or a cancellation, and then lose their disks. The backup and the cells are the same as without that call.
Awaiting the cells before each reply would stop all decisions during a link outage.

A cell does have the records of its started tasks. In a prototype, its inventory returned those of its last schedule, and the planner reopened each that the ledger lacked. On real processes, four tasks were submitted after the backup:

| At the loss of the server | After the restore today | With the prototype |
| --- | --- | --- |
| Running | Does not exist | Runs |
| Waiting | Does not exist | Does not exist |
| Succeeded | Does not exist | Does not exist |
| Succeeded on a second cell, after its first was paused and fenced | Does not exist | **Runs again** |

It was not kept. A finished task then runs again although nobody has submitted it again. Its first cell returns the same record as if the task had never left, and a task without data leaves no trace of its end.
For the same reason, a task from the backup that has ended without data may run again; the report lists those.
