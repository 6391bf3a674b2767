# A wait for the device quota evicted jobs without a device

**Found by** an independent test of plans, as `device-quota-evicts-other-jobs`.

**Symptom.** A critical task lacked its tenant's one device. Three batch programs without a device were fenced for it, lost 15 s, and were rejected.

**Cause.** Three loops took holders in the order of priority until the excess ended: on one shard, in the division among shards, and on a donor. Only the first skipped a holder that freed nothing, and only for energy.
Two also kept a small victim that a later, larger one made unnecessary.

**Fix.** All three call `quota.SelectVictims`. It takes a holder only if that has something which is still missing, and then spares each victim that the others make unnecessary.
A shard's report lists its holders of devices also behind 512 others, and a victim's decision states the resource that it yields, in that resource's unit.

**Cost.** A search for a device's holder passes over the tenant's other holders, without reading their records.

**Tests.** `TestDeviceQuotaEvictsNoJobWithoutADevice`, `TestReclaimOfADeviceDropsNoJobWithoutOne` and `quota/victims_test.go`.
