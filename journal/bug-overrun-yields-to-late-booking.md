# An overrunning job was stopped for a booking after its deadline

**Found by** an independent test of the latest fixes, as `resumed-overrun-yields-to-late-booking`. [An earlier fix](bug-resumed-overrun-misses-save-time.md) had extended the bug to resumed jobs.

**Symptom.** A job resumed 16 s before its deadline and needed 7 s. It was signalled after 1 s and rejected as `PREEMPTED`, for a booking that began 2 s after that deadline.

**Cause.** `findOverrunEvictor` searched the job's next extension and its save time, even beyond the deadline. `continueUntilEviction` refuses such an eviction time, so the job got no further reservation.

**Fix.** The search ends at the deadline. The start of the booking's window still evicts a job that holds its memory.

**Cost.** None.

**Test.** `TestOverrunDoesNotYieldToABookingAfterItsDeadline`.
