# An agent of an earlier release ended an overrunning job

**Found by** an independent test of the upgrade.

**Symptom.** After the servers' upgrade, a new task without `max_duration` failed on an agent of 0.1.0 with "job did not exit within max_duration=3s".

**Cause.** That agent ignores `Spec.may_overrun`, and the stored `max_duration` equals `duration`.

**Fix.** The server sends such an agent a `max_duration` that spans from the submission to the deadline.

**Cost.** A copy of the spec in each update for such an agent. At the deadline, its failure message names that `max_duration`.

**Test.** `TestOldAgentGetsAMaxDurationThatReachesTheDeadline`.
