# A late capture revived a cancelled task after a restore

**Found by.** The review of changed tests, which read the code behind one failure of `TestRestoreAdoptsNewerCheckpointsAndReportsLosses` under load.

**How it showed.** The report listed a cancelled task under `newerCheckpoints`, so it would run again. That run left no data, and a race in the test
could explain it too. The cause below was reproduced only on the planner.

**Cause.** A cell records a cancellation by deleting the state of the task's versions. A capture that is in progress may be stored afterwards, with its state.
The restore took any later version as the sign of a requeue.

**Fix.** A requeue has a new epoch. If only checkpoints of the same epoch follow, the version without a state stays a candidate, and ends the task
when it has more copies. A late version that has as many copies still wins. There is no cost.

**Test.** `TestVersionStoredAfterACancellationDoesNotReviveItsTask`.
