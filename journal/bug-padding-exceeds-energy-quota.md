# The padding of profiles exceeded the energy quota

**Found by** an independent test of the request history, with a server that was paused repeatedly.

**Symptom.** Under a quota of 1 Wh, the reservations of three jobs covered 3.4 to 5.0 Wh, while `GetTenant` showed at most 1 Wh.

**Cause.** The quota counted a task's remaining work. Its profile also has padding, which grows with the observed delays to several seconds.

**Fix.** A task holds the larger of its work and its reservation. The padding that follows the delays takes only free quota.
The fixed padding of a start, at most 200 ms, stays outside the quota, or else a task whose work equals the quota could never run.

Dropping that padding for every tenant with an energy quota was rejected: on a slow server, a job that may not be suspended would then be stopped although its tenant has quota to spare.

**Limit.** A reservation also has time to stage inputs, and to handle a stop signal. That now counts, and delays later tasks, but admission compares only the task's work with the free quota. It is open as `preparation-exceeds-energy-quota`.

**Test.** `planner.TestPaddingAfterLateStartsTakesOnlyTheFreeEnergyQuota`.
