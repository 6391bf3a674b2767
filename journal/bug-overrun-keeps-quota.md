# An overrunning job kept its quota from a waiting task

**Found by** an independent test of quotas.

**Symptom.** A standard task on another platform or shard was rejected while an overrunning batch job continued.

**Cause.** The job resumed between the waiter's promotion and its search. On another shard, it extended although the share had been lowered for the waiter.

**Fix.** The job waits for promoted waiters, and lets its reservation end while its shard holds more power than its share.

**Cost.** The job pauses for that search. One with `forbid_suspension` needed [another fix](bug-unsuspendable-overrun-keeps-quota.md).

**Test.** `internal/planner/overrun_yield_test.go`.
