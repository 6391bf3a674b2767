# An overrunning job was fenced without its signal or a save

**Found by** an independent test of the planner's fixes.

**Symptom.** A job with `forbid_suspension` overran into the window of the next task, and started again from nothing.

**Cause.** A save time applied only to a reservation that had been taken away. The job also had no power left in which to handle a signal.

**Fix.** The job saves its state as soon as no extension fits. With a stop signal, its profile ends with a stop reserve: its grace period and 1 s. An extension must renew the whole reserve, or the signal is sent. Sending it before the end of the duration instead would stop jobs that finish in time.

**Cost.** Windows after such a job are booked later by its grace period, and move forward when it exits. The first profile takes only as much reserve as is free, so that it excludes no task: an earlier booking or a forecast cut right after the duration still shortens the grace period.

**Tests.** Those of overruns and stop reserves in `save_before_fence_test.go` in `planner`.
