# A restored call hid a full disk, which then cost an attempt

**Found by** an independent test of restored calls.

**How it showed.** A job in process mode resumed within a call whose save failed with `ENOSPC`. Its next write failed too, and it exited after space had returned. That exit cost an attempt.

**Cause.** Only a call that failed recorded the shortage, and a [restored call](bug-restored-call-denies-commit.md) succeeds without a new image.

**Fix.** `commitImage` records the shortage of a failed save, whatever the call answers.

**Cost.** A later failure of that instance counts as an interruption, even if it is the job's own.

**Test.** `TestFullDiskInARestoredCallCostsNoAttempt`.
