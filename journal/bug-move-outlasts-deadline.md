# A move kept a task accepted past its deadline

**Found by** an independent test of moves, as `move-outlasts-deadline`.

**Symptom.** A task whose job was paused for a long last delta stayed accepted until the transfer ended, or for 10 minutes after its deadline.

**Cause.** An accepted task has no deadline timer while it moves, its agent neither reports nor times out a paused job, and a move was renewed for as long as it transferred.

**Fix.** The check of stalled moves aborts a move at its task's deadline, and no move begins after it. The task then ends like one that never moved. The simulation checks the second rule.

**Cost.** A late handoff used to commit with the rejection. A requeue of a task that is now rejected resumes from the checkpoint before the move. Extending the deadline in time keeps the move. For a job that saves only on its stop signal, the bug [stays open](open-issues-moves.md#a-move-outlasts-its-deadline).

**Test.** `TestTaskEndsAtItsDeadlineAlthoughItsMoveStillTransfers`.
