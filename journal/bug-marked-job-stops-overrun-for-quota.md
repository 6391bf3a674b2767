# A critical job that lost an overrun stopped another one for quota

**Found by** an independent test of overruns and grace periods.

**Symptom.** A job that had lost its overrun was made critical. It reserved a window 10 minutes ahead, and took the quota of an overrunning job with `forbid_suspension`, which lost its work.

**Cause.** `mayStopOverrun` examines the victims of a placement, but not those of the quota.

**Fix.** `planQuotaPreemption` passes over such holders for a job that has lost an overrun.

**Cost.** The critical job takes the quota of its tenant's other tasks instead, or waits, and can then be rejected.

**Test.** `TestCriticalJobThatLostItsOverrunStopsNoOverrunForQuota`.
