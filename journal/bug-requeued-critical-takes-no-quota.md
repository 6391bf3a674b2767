# A requeued critical task took no quota

**Found by** an independent test of evictions and quotas.

**Symptom.** A critical task failed 0.5 s after its duration, and was requeued. It was rejected while a batch job held its quota.

**Cause.** `mayTakeQuota` inferred a lost overrun from `ExtraWork`, which a requeue keeps.

**Fix.** A task that has not started since its requeue has lost no overrun.

**Cost.** None.

**Test.** `TestRequeuedCriticalTaskTakesQuotaAfterARunBeyondItsDuration`.
