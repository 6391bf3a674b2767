# A job that waited for quota stayed on a drained cell

**Found by** an independent test of the operator's tools.

**Symptom.** A suspended job was neither moved nor saved before its cell's maintenance, although other cells were idle. The switch-off lost its work.

**Cause.** A target needs quota, and only a failing cell saved a job that had no target.

**Fix.** A drain also saves a deferred job without a target, if that loses no work. The task then waits as a pending one.

**Cost.** If the cell returns to service first, the job is restored instead of continued.

**Test.** `planner.TestDrainSavesAJobThatWaitsForQuota`.
