# A stage did not wait for a requeued dependency

**Found by.** An independent test of plans.

**How it showed.** A tile was rejected before its mosaic, with `min-succeeded`, was submitted. The tile was requeued while the mosaic waited, but the mosaic ran without it.

**Cause.** A dependency that had failed before the submission was stored as a name without an edge. A requeue only deletes a failure marker, which such a dependency never had.

**Fix.** While a task has any unfinished dependency, each failed or rejected one gets an edge and a marker too, so both orders of events are the same state. A task that was waiting at the upgrade keeps its old record, and so the old behavior.

**Test.** `TestConsumerWaitsForARequeuedDependencyThatHadFailedBeforeItsSubmission`.
