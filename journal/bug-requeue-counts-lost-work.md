# A requeue counted lost work as done

An independent test of the planner requeued a program that had failed after 11 of its 12 s, without a checkpoint. It started
from nothing with a reservation of 1 s, and was ended for its `max_duration`.

**Cause.** A result without a state, and any result read back from the agent's exit log, carried the work of the whole attempt.

**Fix.** A result carries the work of its state, which is 0 without one. `ReopenTask` corrects the stateless results of earlier releases.

**Tests.** `TestFailureWithoutACheckpointSavesNoWork`, `TestSavedFailureKeepsTheWorkOfItsState` and `TestRequeueResumesOnlyFromAStateThatCoversTheOutputs`.
