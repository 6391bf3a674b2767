# An agent that restarted twice a day never scrubbed

**Found by** an independent test of checkpoints.

**Symptom.** A corrupt copy was still counted after four scrub intervals, on a cell whose agent restarted in less than half of one. The default time between resets is half of the default interval.

**Cause.** A new process took every copy for just scrubbed, and began its rotation at the lowest ID. The rotation also skipped an object that had an operation in progress.

**Fix.** Every copy that is on the disk at a start is due, the first after 1 s. The rotation continues from an ID that the agent stores after each read, and skips no busy object.

**Cost.** After a restart, a cell with few objects reads them sooner than before, one a minute.

**Test.** `core.TestScrubReadsEveryCopyAlthoughAgentKeepsRestarting`.
