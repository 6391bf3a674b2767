# An overrunning job restarted every second

**Found by** an independent test of quotas and overruns.

**Symptom.** With less free time than its grace period, a job with `forbid_suspension` was signalled and restarted without progress. This was a regression of the stop reserve.

**Cause.** A placement accepts any part of the stop reserve and an extension needs all of it, so the save time of each new instance had already passed.

**Fix.** A restarted instance runs for half of its reservation, or for 5 s if that leaves the whole grace period.

**Cost.** The job still restarts a logarithmic number of times. If its save takes over half of such a short window, it loses the work of that instance.

**Test.** `planner.TestOverrunningJobMakesProgressInLessThanItsGracePeriod`.
