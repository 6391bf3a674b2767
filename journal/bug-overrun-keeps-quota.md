# An overrunning job kept its quota from a waiting task

**Found by** an independent test of quotas.

**Symptom.** A standard task on another platform or shard was rejected while an overrunning batch job continued.

**Cause.** The job resumed between the waiter's promotion and its search. On another shard, it extended although the share had been lowered for the waiter.

**Fix.** The job waits for promoted waiters, and lets its reservation end while its shard holds more power than its share.

**Cost.** The job pauses for that search. One with `forbid_suspension` still keeps its quota, the known issue `unsuspendable-overrun-keeps-quota`. No fix was attempted: without a trial placement it would be stopped for waiters that have no cell.

**Test.** `internal/planner/overrun_yield_test.go`.
