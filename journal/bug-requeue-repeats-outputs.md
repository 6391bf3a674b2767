# A requeued job produced its committed outputs again

Independent tests of the planner, of upgrades and of restores found that a requeued job could meet its own outputs.

**Cause.** Two kinds of result are no state to resume from. The last attempt of a job that lacks one declared output
commits the others beside its earlier state. An agent of 0.1.0 stored a failure's outputs without any state. The requeue checked neither.

**Fix.** `ReopenObject` refuses a checkpoint for which `ledger.CountOutputsAhead` is positive, and says to submit the task anew.
Replacing those outputs would break the promise that a committed output never changes, and keeping them would mix two runs.

**Cost.** A job whose declared outputs are reproducible could be requeued in that case before, and now cannot.

**Earlier results.** An independent test of a rolling upgrade requeued a job that had timed out on c299a07, whose results have no count. A server of that release set `state_epoch` if a version repeated the state tree of its predecessor,
so the outputs that such a result adds now count as ahead ([but not those of a checkpoint](bug-requeue-refused-after-upgrade.md)). That also refuses a job whose recovery point covered them. A result that an old agent reports to an upgraded server has neither mark, and needed [another fix](bug-old-agent-result-is-requeued.md).

**Test.** `TestRequeueResumesOnlyFromAStateThatCoversTheOutputs` and `TestOutputsBesideARepeatedStateOfAnEarlierReleaseAreAhead`.
