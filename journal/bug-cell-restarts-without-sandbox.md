# A cell that restarted without its sandbox or engine

**Found** by independent tests of checkpoints and of the whole system. A job failed for good when its agent restarted with `--disable-exec`. An agent that restarted on a full disk still had no engine 75 s after space had returned.

**Cause.** The planner restarted every lost instance in place. The agent tried its engine once.

**Fix.** A task that the new agent cannot run returns to the backlog. The agent repeats a failed trial, and registers again once one passes. The list of its earlier binaries is now replaced atomically, since a full disk could truncate it.

**Test.** `TestJobLeavesACellThatRestartsWithoutWhatItNeeds`, and `testEngineRecovery` in `TestJobsOnCluster`.
