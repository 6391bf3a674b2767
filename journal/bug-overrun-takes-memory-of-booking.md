# An overrunning job got an accepted task rejected

**Found by** an independent test of evictions and quotas.

**Symptom.** A critical task with a reserved window and 1.5 s of slack was rejected with `INSUFFICIENT_MEMORY`. An overrunning batch job ran on.

**Cause.** Only a new plan evicted an overrun, and the task expired during the 2 s that it waited before that plan.

**Fix.** A window without the slack for a new plan (`isLastWindow`) evicts the job. The extension that comes near it schedules the eviction, so the job gets its save time. A new task prefers an eviction to such a window.

**Cost.** The job is evicted even if another cell could take the task.

**Tests.** `internal/planner/overrun_eviction_test.go`.
