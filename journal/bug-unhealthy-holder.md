# A failing or quarantined cell counted as one of three healthy copies

**Found by** an independent test of checkpoints, and a review of the changes to the promise checker.

**Symptom.** A job stayed on a degraded cell, and its checkpoints were acknowledged with two healthy copies on one platform. If the job's cell was drained instead, the drain of
a second holder waited for the job's next checkpoint. The checker saw neither: it counted the job's cell at any time, and since 961f22f any quarantined holder.

**Cause.** The exception for the source of a move was applied to every version. Repair counted that cell when it added replicas, and not when it released one. Quarantine was not considered at all.

**Fix.** One predicate in the planner decides an acknowledgement, and the replicas that a running job gets and gives up. It counts an unhealthy cell only while the job is moving from it, or if no healthy cell could
take its place. The ledger's invariant stays as it was, because released logs contain such versions. The checker has the strict rule again, and now counts a cordoned cell, which is healthy.

**Cost.** A job that stays on an unhealthy cell sends a fourth copy, and its commits wait if no cell has the storage for it.

**Tests.** `planner.TestUnhealthyCellCountsAsHolderOnlyInItsMove`, `TestDrainOfHolderDoesNotWaitForJobOnAnotherDrainedCell`, and two cases of `history.TestCheckFindsViolations`.
