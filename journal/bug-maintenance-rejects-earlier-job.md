# A maintenance got a job rejected that would have ended before it

**Found by** an independent test of the latest fixes, as `maintenance-rejects-job-that-ends-before-it`.

**Symptom.** A job with 14 s of slack was signalled, waited 20 s for its handoff, and was rejected. In place it would have ended 40 s before the window.

**Cause.** The [rule that leaves such a job in place](bug-move-skips-stop-signal.md) had been undone for every maintenance, because a window could stop an overrun without its signal.

**Fix.** The rule applies if the window begins after the job's deadline, which no overrun passes, and leaves three wire times after its reservation for the result.

**Cost.** The drain waits for such a job.

**Test.** `TestMaintenanceLeavesAJobWithoutSlackWhoseDeadlinePrecedesIt`.
