# A lowered quota refused the update of a running job

**Found by** an independent test of the operator's tools.

**Symptom.** An extension of the deadline got `QUOTA_EXCEEDED`, and the job failed at the old one.

**Cause.** An update checked the size of every task against the quota.

**Fix.** It checks only a task that has not started. A requeued one counts as such.

**Cost.** None.

**Test.** `planner.TestStartedTaskAboveALoweredQuotaCanBeUpdated`.
