# A critical job that lost its overrun evicted a job too late to finish

**Found by** an independent test of the fixes for overruns.

**Symptom.** A job that had run for 12 s dropped another tenant's job 6 s before its own deadline. Neither finished.

**Cause.** [A fix](bug-overrun-hides-preemption.md) let it evict in its last window, which is shorter than the run time that it had already needed.

**Fix.** That part is undone: `nominateOtherPreemption` only postpones.

**Cost.** A critical job whose second run would be short enough [is rejected again](open-issues-overruns.md).

**Test.** `TestJobThatLostItsOverrunEvictsNothingInItsLastWindow`.
