# A requeued job produced its committed outputs again

Independent tests of the planner, of upgrades and of restores found that a requeued job could meet its own outputs.

**Cause.** Two kinds of result are no state to resume from. The last attempt of a job that lacks one declared output
commits the others beside its earlier state. An agent of 0.1.0 stored a failure's outputs without any state. The requeue checked neither.

**Fix.** `ReopenObject` refuses a checkpoint for which `ledger.CountOutputsAhead` is positive, and says to submit the task anew.
Replacing those outputs would break the promise that a committed output never changes, and keeping them would mix two runs.

**Cost.** A job whose declared outputs are reproducible could be requeued in that case before, and now cannot. A result that
an earlier release stored with a state has no count, so its requeue is still accepted.

**Test.** `TestRequeueResumesOnlyFromAStateThatCoversTheOutputs`.
