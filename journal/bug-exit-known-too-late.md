# A job that had succeeded was moved, timed out or rejected

Independent tests of jobs, of checkpoints and of the whole system found that a job which had exited with status 0 could
run again after a drain, fail for its `max_duration`, or be rejected after a power cut or 3 s of a full disk. A failed attempt that a move overtook was not counted.

**Cause.** The agent learned of an exit only after the driver had copied the declared outputs, and the planner only after they had three copies.

**Fix.** The end of a job travels ahead of its result.

- The supervisor looks for an exit before it reports a pause or sends the stop signal, and announces it before it measures the state directory.
- The driver calls `NotifyEnd` before such a pause returns. The agent then drops its move, stops counting work, and withdraws a timeout that it has not yet stored.
- The capture of the result copies the declared outputs, and is retried like any other. A shutdown of the agent waits for it.
- A `JobEndReport` sets `Task.has_job_ended`. Such a task may lose its reservation but is not evicted, and the ledger refuses to move, defer or reject it.

Releasing the reservation at the end was rejected, since every task would then show as suspended before its success.

**Cost.** One more transaction for each program. Its memory stays reserved, even against a critical task, until its result is replicated.

**What remains.** The planner may decide before the report reaches it, which takes a round trip, or as long as the cell is disconnected. A crash
before the result is in the store has [its own entry](bug-crash-while-storing-result.md).

**Tests.** `TestPauseOrSignalAfterTheEndLeavesTheExitAsItIs`, those in `agent/core/job_end_test.go`, `TestShutdownSavesTheExitOfAJobWhoseOutputsAreBeingCopied`,
`TestJobThatHasEndedKeepsItsInstanceUntilItsExitIsReported`, `TestJobThatHasEndedIsNeitherMovedNorRejected`, and `checkResult` in the simulation.
