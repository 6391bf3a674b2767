# A job did not run until its scheduled eviction

**Found by:** an independent test of moves and evictions.

**Symptom:** After a short cut, the job stayed suspended until its eviction, got no stop signal and lost its work. With two bookings, cancelling the earlier still evicted the job at that time.

**Cause:** A started task only got profiles that cover all of its work, which the booking prevents.

**Fix:** `continueUntilEviction` grants one uninterrupted run up to the eviction, at a retry and when load becomes free. It keeps the cause of the decision. An overrunning job gets none.

**Test:** `TestJobResumesAfterACutAndSavesBeforeItsEviction`, `TestCancelledBookingPostponesTheEvictionToTheNext`.
