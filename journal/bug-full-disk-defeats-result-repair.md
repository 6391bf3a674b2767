# A short full disk prevented the repair of a damaged result

**Found by** an independent test of [that repair](bug-damaged-result-repeats-job.md).

**How it showed.** A result was damaged before its replication, while the disk was full for 3 s. The job, which had exited with 0, ran again.

**Cause.** After any error of the repair, the result counted as lost.

**Fix.** A repair that lacks a resource of the host reports that error, and is retried like a capture, for about 20 s.

**Cost.** If the disk stays full, the job resumes elsewhere that much later. An independent test showed that a task with less slack is then rejected.

**Test.** `TestRepairOfAResultIsRetriedAfterAFullDisk`.
