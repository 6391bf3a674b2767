# A restore that never ended held its task

**Found** by an independent test of jobs. A job was moved during a blocked loopback `connect`. Its task stayed `RUNNING` without a failure, and its new cell could not be drained.

**Cause.** The engine does not return from that restore, and nothing bounded it.

**Fix.** A restore fails after it has run for a minute plus 1 s for each 50 MB of `memory`. The task says so. The image itself remains unusable.

**Test.** `TestRestoreThatNeverEndsFails`.
