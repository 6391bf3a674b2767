# An eviction discarded the result of a job that had just ended

**Found by** an independent test of the core. It was the part that [pending stops](bug-cut-overtakes-job-end.md) had left open.

**Symptom.** A job exited with 0, its reports were delayed by 1.5 s, and a critical task took its memory. It ended `REJECTED`. So did a job whose deferral began just before its rejection was due.

**Cause.** Only a fence released a footprint, so the evicting task's transaction had to fence. A deferred task is rejected 3 s before its deadline, however recently it had power.

**Fix.** A pending stop without a cell is an eviction: the ledger counts no footprint for it, and refuses to give one back unless the job has ended. The agent stops such an instance by itself 100 ms after its suspension,
so the other task waits for no answer. Waiting was rejected: a delay above that task's slack would again have cost the result, or the task.
A deferral in the last 6 s before the deadline first asks the cell, so its rejection follows an answer or 3 s of silence.

**Cost.** Victim and successor overlap in memory for those 100 ms. An ended victim counts for its slot and its unpacked inputs until its result commits, so the cell can show more than its capacity; the agent releases the inputs at the exit.
A deferral in the last 6 s aborts a move, and takes one round trip longer.

**Tests.** In `planner`: the evictions of `TestCutThatOvertakesTheReportOfAJobsEndKeepsItsResult`, `TestEvictingTaskStartsBeforeItsVictimsCellAnswers`, `TestDeferralShortlyBeforeItsRejectionAwaitsTheCell` and `TestRandomCommandsEndEveryPendingStop`.
Also `ledger.TestEvictedInstanceRegainsItsFootprintOnlyByItsEnd` and `core.TestEvictedInstanceIsStoppedWithoutASession`.

**Still open.** `unanswered-stop-discards-result`. To the leader, a silent cell whose job has exited looks like one whose job is suspended. P4 requires the second to be decided before its deadline, and a rejection is final.
Waiting beyond the deadline was tried, and was [a bug of its own](bug-pending-stop-on-silent-platform.md). During an upgrade, an earlier replica would drop the pending stop, and an earlier agent cannot answer it.
