# A job on a degraded cell lost its power within its grace period

**Found by** an independent test of overruns and grace periods.

**Symptom.** No target had room. The job was cut off after 3 s of a grace period of 30 s, with 1,700 W free, and restarted at step 0.

**Cause.** Of the moves without a target, only [a save for quota](bug-quota-save-ends-with-extension.md) had its reservation extended.

**Fix.** So has the evacuation of a job with a stop signal. Other moves without a target begin because the cell cannot cover the job, and are not extended.

**Cost.** The job leaves its cell up to one grace period later. The save is run time, so it can reach `max_duration`, as in a move with a target.

**Test.** `TestJobHasPowerThroughoutItsSaveOnADegradedCell`.

An independent test of the fix found that such a save keeps its quota from a critical task, which is rejected. Letting it yield as a save for quota does failed: another test showed that the job then lost its work although a batch job could have yielded, or the task had slack. That was undone, since unsaved work comes first. A next attempt must keep the order of victims, and count the cell's other saves in the save time. The case is part of `save-blocks-critical-task` (`TestOverrunThatSavesOnADegradedCellYieldsItsQuota`).
