# A critical job that lost an overrun stopped another one for quota

**Found by** an independent test of overruns and grace periods.

**Symptom.** A job that had lost its overrun was made critical. It reserved a window 10 minutes ahead, and took the quota of an overrunning job with `forbid_suspension`, which lost its work.

**Cause.** `mayStopOverrun` examines the victims of a placement, but not those of the quota.

**Failed attempt.** `planQuotaPreemption` passed over such holders for a job that has lost an overrun. An independent test showed that the critical job then stopped a standard job with a true duration, or waited and blocked its tenant's other tasks. Those were rejected, where an overrun had only restarted, so the change was undone. The bug is the known issue `lost-overrun-takes-quota-of-overrun`.

**Test.** `TestCriticalJobThatLostItsOverrunStopsNoOverrunForQuota`.
