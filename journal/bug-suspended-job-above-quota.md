# A suspended job above a lowered quota blocked its tenant

**Found by:** an independent test of moves and evictions.

**Symptom:** With all 500 W of the quota free, a task of 10 W was rejected. The suspended job of 800 W named a cut that was over.

**Cause:** Only tasks that have not started are rejected for their size. A started one stayed first in the quota queue, and took precedence over lower priorities.

**Fix:** A waiter that alone exceeds the quota has no precedence, and promotion ignores it. The job reports `QUOTA_EXCEEDED`, and continues if the quota is raised.

**Test:** `TestSuspendedJobAboveALoweredQuotaBlocksNoOther`.
