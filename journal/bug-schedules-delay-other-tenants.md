# One tenant's large runs delayed every schedule

**Found by.** An independent test of clients and connectors.

**How it showed.** 60 schedules of 10,000 tasks left another tenant without a run for 8 s, and `--catch-up latest` skipped 6 of its occurrences.

**Cause.** A round waited for the turn of every schedule, and all tenants shared its 64 concurrent turns. A run that needed a shard without a quorum delayed each round by 3 s too.

**Fix.** Rounds overlap. A schedule has one turn at a time, and a tenant 32.

**Test.** `TestStalledRunsDelayNoOtherTenant`.

**Cost.** The memory of concurrent turns now grows with the number of tenants that have a run due.
