# A borrower kept its power above a lowered quota

**Found by.** The refusal of repeated decisions, in seed 279 of the contention workload.

**How it showed.** The job was deferred with `QUOTA_EXCEEDED`, and ran on.

**Cause.** Taking its quota emptied its lease, and the same transaction's reconciliation lent it the power again, since an empty lease is not limited by the quota.

**Fix.** Taking a borrower's quota ends its lease, as a loss of lent power does.

**Test.** `TestBorrowerAboveALoweredQuotaLosesItsPower`.
