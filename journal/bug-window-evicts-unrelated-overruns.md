# A window evicted overrunning jobs whose memory it did not need

**Found by** an independent test of the whole system under random load.

**Symptom.** A task of 600 MiB waited for a job that exited 0.7 s late. Three overrunning jobs of 30 MiB were evicted and lost their work, and the task started no sooner.

**Cause.** [An earlier fix](bug-overrun-takes-memory-of-booking.md) evicted every overrun of a cell while the window lacked memory. Neither the scheduling of an eviction nor the window's start checked that it removed the shortfall.

**Fix.** Both use `selectMemoryVictims`, which returns a minimal set that frees enough, or none.

**Cost.** One pass over the cell's jobs for each extension that reaches such a window.

**Test.** `TestBookingEvictsOnlyOverrunningJobsWhoseMemoryItNeeds`.
