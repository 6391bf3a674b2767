# A restore showed a rejected synthetic task as failed

**Found by** an independent test.

**How it showed.** A synthetic task with a checkpoint was rejected after the backup. After the restore it was `FAILED`, with an unknown outcome.

**Cause.** Unlike a program, a rejected synthetic task releases its state. Its cells then hold a version that shows an end, but no exit.

**Fix.** Such a rejection sends [the notice](bug-restore-loses-task-changes.md) of a cancellation, with its decision. It is as final as one, because a task without its state cannot be requeued.

**Cost.** One field, and one notice for each such rejection. If no cell has kept the notice, the outcome is still unknown.

**Test.** `TestLostRejectionOfASyntheticTaskIsRepeated`.
