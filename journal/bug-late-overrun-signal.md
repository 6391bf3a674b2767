# An overrunning job got half of its grace period

**Found by** an independent test of quotas and overruns.

**Symptom.** A job with `forbid_suspension` was signalled 15 s into a grace period of 30 s, and fenced during its save.

**Cause.** The agent delayed each further progress report by half of the remaining reservation, which includes the stop reserve.

**Fix.** Such a job reports as soon as it has done its granted work.

**Cost.** More progress reports for such a job while no extension fits.

**Test.** `core.TestStopReserveDoesNotDelayTheReportOfAnOverrun`.
