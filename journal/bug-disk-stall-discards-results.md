# A stall of a disk discarded results

**Found by.** [The mission on 640 cells with congested links](where-the-time-goes.md#with-the-links-as-scaled), whose host began to swap.

**How it showed.** 56 jobs that had succeeded, up to ten minutes earlier, ran again. The cell of the one that was traced was quarantined for 1.3 s. Its task was requeued 19 ms before the end of that, and the second run missed the deadline.

**Cause.** A result on a faulty disk waited only for as long as a restart could still meet the deadline, and at least 1 s. So the rule gave up a finished job for the chance of a second run, after a fault that is mostly a stall.

**Fix.** Such a result waits at least as long as its work would take to repeat, up to 30 s. Always waiting 30 s was tried first, and failed `TestStalledDiskIsQuarantinedDrainsAndReturns`, whose jobs of 2 s are better repeated.

**Cost.** If the disk has really failed, a job with less slack than that is rejected.

**Test.** `TestResultWithLittleSlackOutlastsAStallOfItsDisk`.
