# A lender stayed capped while its checkpoint was copied

**Found by.** An independent test of link and disk faults.

**How it showed.** A job that had lent most of its power began to compute during a checkpoint call, in a crosslink outage. It got 0.16 of its one core, and the borrower ran on.

**Cause.** The estimator of its need discarded every sample while a save had part of the grant, and a copy can last for minutes.

**Fix.** Only a capture discards samples, since its CPU time is not the program's. During a copy, what the save leaves counts as the cap.

**Cost.** A lender that uses over half of its cap during a copy regains its whole power, since its true need cannot be measured then.

**Test.** `TestLenderThatReachesItsCapDuringACopyNeedsItsWholePower`.
