# A window 10 minutes ahead stopped an overrunning job

**Found by** an independent test of evictions and quotas.

**Symptom.** An overrunning job with `forbid_suspension` lost its work at once, so that a task of its tenant could reserve a distant window. It needed 5 s more.

**Cause.** [The rule that any task takes the quota of an overrun](bug-unsuspendable-overrun-keeps-quota.md) asked only for a placement, at any time.

**Fix.** A task that is not critical takes quota from `computeQuotaYieldTime` on: 500 ms and the victims' save time before its start. It claims the quota of other shards 8.5 s before.

**Cost.** Until then the task has no reserved window, so another can take it.

**Test.** `TestOverrunKeepsItsQuotaUntilTheWindowOfTheWaiterIsNear`.
