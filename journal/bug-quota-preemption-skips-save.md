# A quota preemption fenced a job without its stop signal

**Found by** an independent test of the operator's tools.

**Symptom.** A critical task with an hour of slack took the quota of a job with `forbid_suspension`, which started again from nothing.

**Cause.** Quota has no timeline, so nothing could be reserved after a grace period, and the victim yielded at once.

**Fix.** The critical task waits while a move without a target saves the victim. It takes the quota anyway once the save time has passed, the move cannot begin, or it has 2 s of slack left. A job that may be suspended loses nothing, and still yields at once.

**Cost.** The critical task starts later by its first retry, about 2 s, and the save.

**Test.** `internal/planner/quota_saves_test.go`.
