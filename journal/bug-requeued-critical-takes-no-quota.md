# A requeued critical task took no quota

**Found by** an independent test of evictions and quotas.

**Symptom.** A critical task failed 0.5 s after its duration, and was requeued. It was rejected while a batch job held its quota.

**Cause.** `mayTakeQuota` inferred a lost overrun from `ExtraWork`, which a requeue keeps.

**Fix.** [A mark in the record](bug-overruns-cycle-under-energy-quota.md) replaces the inference, and a requeue clears it.

**Cost.** None.

**Test.** `TestRequeuedCriticalTaskTakesQuotaAfterARunBeyondItsDuration`.
