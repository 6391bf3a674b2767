# A preemption for power fenced a job without a save

**Found by** an independent test of the planner's fixes.

**Symptom.** A critical task with an hour of slack took the power of an automatic job with `forbid_suspension` at once, and the job started again from nothing.

**Cause.** Only a stop signal, or an eviction for memory or a slot, delayed the preempting task.

**Fix.** `reserveGracePeriods` leaves such a job its power for its save time, halved until the other task meets its deadline.

**Cost.** The preempting task starts at least 5 s later if it has the slack.

**Tests.** `TestPreemptionForPowerLeavesASaveTimeIfSuspensionIsForbidden` in `planner`.
