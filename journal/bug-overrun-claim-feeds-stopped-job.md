# The quota of an overrun went to a stopped job, and not to its claimant

**Found by** an independent test of quotas.

**Symptom.** On three shards, two overrunning jobs were stopped in turn every 3 s for a third, which never started.

**Cause.** The freed quota went to the first waiter by rank, which was the job that had been stopped earlier.

**Fix.** A job with [a lost overrun](bug-overruns-cycle-under-energy-quota.md) waits for quota below every priority, as an overrunning one does.

**Cost.** That job waits behind all other tasks of its tenant. Before version 3 of the directory the cycle remains.

**Test.** `TestQuotaOfAnOverrunGoesToItsClaimantAndNotToAStoppedJob`.
