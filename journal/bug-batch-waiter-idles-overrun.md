# A batch task that did not start idled an overrunning job

**Found by** an independent test of overruns.

**Symptom.** A batch task needed the quota and the memory of an overrunning job. Neither ran for 19 of 40 s. Release c299a07 never idled the job.

**Cause.** The job [waits for the search of a promoted waiter](bug-overrun-keeps-quota.md). A search that fails commits nothing, so the job resumed only at the next periodic visit of its cell, after 10 s.

**Fix.** Each tenant indexes its suspended overruns. After a promotion and its searches, `scheduleOverrunResumption` has their cells visited.

**Cost.** Each such event reads up to 256 of those jobs. The others still wait for the periodic visit.

**Test.** `TestOverrunIsNotIdleForABatchTaskThatDoesNotStart`.
