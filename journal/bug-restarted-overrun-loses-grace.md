# A restarted overrun lost half of a grace period that fitted

**Found by** a review of the fix of [the restart loop](bug-overrun-restart-loop.md), of which it was a regression.

**Symptom.** An instance that restarted with 31.5 s for a grace period of 30 s was signalled after 15.75 s.

**Cause.** Every window shorter than the grace period and 5 s was halved, although a whole stop reserve can be shorter.

**Fix.** An instance with at least 1 s besides its grace period runs only until that period begins.

**Cost.** Such a job restarts once more.

**Test.** `planner.TestRestartedOverrunKeepsAGracePeriodThatFits`.
