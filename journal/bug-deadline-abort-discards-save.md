# The abort of a move at its deadline discarded a signalled job's save

**Found by** an independent test of moves, as `deadline-abort-discards-save`.

**Symptom.** A drained job saved 40 MB on its stop signal, and the transfer outlasted its deadline. After a requeue, it started at step 0 instead of 54.

**Cause.** The [abort at the deadline](bug-move-outlasts-deadline.md) dropped the handoff, which alone commits that save.

**Fix.** The deadline does not abort the move of a job that saves only on its stop signal.

**Cost.** Such a task is [rejected late](open-issues-moves.md#a-move-outlasts-its-deadline).

**Test.** `TestHandoffAfterTheDeadlineCommitsTheSaveOfASignalledJob`.
