# A drain stopped an overrunning job that had no target

**Found by** an independent test of the planner's fixes.

**Symptom.** As soon as any task waited in the fleet, the job lost its power on its idle, drained cell, and was later rejected.

**Cause.** The job let its reservation end so that the waiters would be offered the load first. A drained cell makes no such offer, and so never resumed it.

**Fix.** On a cell that can start nothing, the job yields only to waiters for its quota. The visit of such a cell resumes its overruns too.

**Cost.** The job blocks the drain for as long as it has no target, like any other.

**Tests.** `TestOverrunningJobWithoutATargetContinuesOnItsDrainedCell` in `planner`.
