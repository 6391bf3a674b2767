# A server led after an interrupted recovery

**Found by** an independent test of operations.

**How it showed.** After `cluster recover` was killed, the server served an old ledger with lower revisions, and did not reconcile.

**Cause.** The replica became the only voter before its counters jumped, and nothing marked the time between.

**Fix.** A marker file exists from the first write of a recovery or a restore to the last. A server does not start while any of its replicas has one.

**Test.** `TestServerDoesNotStartAfterAnInterruptedRecovery` and `TestRepeatedRecoveryStillAdoptsCheckpoints`.
