# A failed save in process mode denied a later commit, and cost an attempt

**Found by** an independent test of the whole system.

**How it showed.** An agent lacked file descriptors for 3 s during `umbra job checkpoint`. The call returned "nothing was committed:" without a reason, although its checkpoint was acknowledged. The job exited with 1, and its task failed.

**Cause.** The save and its capture failed, and the retry succeeded. The call saw only that the count of failed saves had risen. Its error also dropped the errno, so it never counted as a fault of the host.

**Fix.** If a save has succeeded after a failed one, the call requests another checkpoint, and answers from that. Its error wraps that of the save.

**Cost.** One more checkpoint in such a call.

**Tests.** `TestCallSucceedsIfItsFailedSaveIsRepeated` and `TestSaveOnAFullDiskCostsNoAttempt`.
