# An ended job kept its memory from a critical booking

**Found by:** an independent test of moves and evictions.

**Symptom:** A job exited 3 s before its scheduled eviction. While its result replicated, the accepted booking was rejected.

**Cause:** A task with `HasJobEnded` is exempt from eviction, but the ledger still counted its memory.

**Fix:** The vacancy and the timeline omit the memory of an ended job. Only version 3 writes that field, so earlier releases apply the same transactions. The job keeps its slot and storage.

**Test:** `TestEndedJobReleasesItsMemoryToABooking`.
