# An overrunning job that may not be suspended kept its quota

**Found by** an independent test of quotas.

**Symptom.** A task that is not critical was rejected while an overrunning job with `forbid_suspension` held its quota.

**Cause.** An overrun yielded only by letting its extension end, which would stop such a job even for a waiter without a cell. Other overruns yielded up to half of their run time late.

**Fix.** An overrun is below every priority in the quota, as a holder and as a waiter. Any task takes its quota as a critical one does: after a trial placement, and a save. Each shard lists its first waiter with a placement, for which the escrow reclaims overruns on all shards.

**Cost.** Up to 32 trial placements for each read of an account. An overrun that cannot save loses its work, as it does for load. Two of those then stopped each other in turn, so a job that was stopped in an overrun takes no quota, even if it must start afresh.

**Tests.** `internal/planner/quota_overrun_victims_test.go` and `internal/server/quota/overrun_test.go`.
