# A late deletion removed a newer artifact

**Found by** a review of the documented limits, and reproduced by an independent test.

**Symptom.** After 6,000 other writes of artifacts, which took seconds, a second attempt of `DeleteArtifact` deleted the new upload.

**Cause.** A bucket kept its last 64 records, whatever their age.

**Fix.** A full bucket becomes a page, which stays for a day. A bucket has at most 256 pages. At that limit it drops one that is 10 minutes old, and otherwise refuses the call.

**Cost.** Up to 10 MB for a tenant and a kind of write on each replica. Pages are deleted only by the tenant's later calls. An attempt that is delayed beyond those limits still takes effect.

**Tests.** `planner.TestLaterCallsDisplaceNoRecentRecord`.
