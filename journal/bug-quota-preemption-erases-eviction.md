# A quota preemption erased a scheduled eviction

**Found by:** an independent test of moves and evictions.

**Symptom:** After a preemption of 3 s, the job got its whole reservation back. The booking was rejected, or started late and fenced the job without a save.

**Cause:** The cause in the job's decision is the only record of a scheduled eviction, and `releaseQuota` replaced it.

**Fix:** `releaseQuota` keeps that cause while a window needs the memory, as a cut does. The job reports `PREEMPTED` for memory during the quota preemption.

**Test:** `TestScheduledEvictionOutlastsAQuotaPreemption`.
