# Promises about restores

| Conflict | Outcome |
| --- | --- |
| No acknowledged checkpoint is lost, but a backup holds none | Checkpoints stay on the cells, and the loss of servers destroys none. A copy in the backup would protect only what was acknowledged before it. The guarantees state the condition. |
| The same promise, and a forced finish | A forced finish no longer discards data that awaits an upgrade, and an ordinary one also waits for cells that the backup lacks. Forcing it declares the silent cells destroyed; otherwise one dead cell would stop the shard for good. |
| The same promise, and the release of a finished task's state | The promise protects what a job can resume from. A succeeded or cancelled task never resumes, and keeps its outputs. The guarantees now say so. |
| Each acknowledged task has one current decision, but a restore loses later ones | Cancellations, updates and requeues now [survive](bug-restore-loses-task-changes.md), and a success no longer becomes a failure at a forced finish. A task that was submitted after the backup is still lost: a waiting one was only on the servers, and recovering started ones was not attempted. The guarantees state the condition. |
| Versions have no gaps, but a restore makes one | The gap must stay. Nothing knows the last version that a client saw, and repeating one would give it two contents. The API's texts and the guarantees now name the exception. |
