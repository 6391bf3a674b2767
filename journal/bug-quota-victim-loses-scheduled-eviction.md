# A task that needed the quota and the memory of one job never started

**Found by** an independent test of evictions and quotas.

**Symptom.** The job was suspended but not evicted, so the task lost one window after another. Neither ran until the task was rejected.

**Cause.** `mergeRevisions` kept the job's suspension and dropped its scheduled eviction. A window could also count on the exit of the job that it suspended, or on the end of an overrun's extension.

**Fix.** The merged revision keeps the eviction. A job with a stop signal saves first, since it needs power for that, and a task of its tenant may evict it during that save. A job whose exit the window needs keeps its quota, unless it overruns. A plan that evicts overruns counts their footprints as unbounded.

**Cost.** A new task that may take quota is planned a second time at once, which begins the saves. With 2 s of slack or less, a job with a stop signal gets no save.

**Tests.** `internal/planner/quota_eviction_test.go`.
