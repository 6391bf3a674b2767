# A lender stayed capped while its checkpoint was copied

**Found by.** An independent test of link and disk faults.

**How it showed.** A job that had lent most of its power began to compute during a checkpoint call, in a crosslink outage. It got 0.16 of its one core, and the borrower ran on.

**Cause.** The estimator of its need discarded every sample while a save had part of the grant, and a copy can last for minutes.

**Fix.** Only a capture discards samples, since its CPU time is not the program's. During a copy, what the save leaves counts as the cap.

**Cost.** A lender that uses over half of its cap during a copy regains its whole power, since its true need cannot be measured then.

**The same during a capture.** A later independent test had syncs of 2 s and a checkpoint interval of 2 s, so that a capture was always under way. A lender that began to compute kept 0.32 of its core, was charged its whole run time, and failed at its `max_duration`.
A program runs during most of a capture, and the CPU time is the save's only while an engine writes its image. Now only the pause of a job in process mode discards samples. On real processes the capped job now succeeded in 8 of 8 runs, against 0 of 2. The cost above applies to captures too.

**Test.** `TestLenderThatReachesItsCapDuringASaveNeedsItsWholePower`.
