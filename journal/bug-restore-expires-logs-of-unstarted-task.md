# After a restore, a task that never started had expired logs

**Found by** an independent test of the whole system.

**How it showed.** A program waited at the backup, and was cancelled after the restore. `umbra task logs` said that its logs had expired.

**Cause.** A restore raises the epoch of every unfinished task. The server takes a finished program with an epoch and no object for one whose data has expired, and only a start created the object.

**Fix.** Such a task gets an empty object when it finishes, like a program whose instance never ran. A test of `started_at` in the server was rejected: a task that has adopted logs has none either, and those do expire.

**Cost.** One small record in memory for each such task, for the retention of outputs. A task that first started after the backup, and of which no cell has returned anything, also has empty logs, as it
already did while it waited. So does a requeued task without a checkpoint whose logs had expired, if it does not start again.

**What remains.** `restore-hides-lost-logs`, found by an independent test of the log relay. No exact fix is possible: a start after the backup is recorded only on the lost servers and the lost cells.
A warning for every restored program whenever a disk is missing was not tried, because it would mostly be false.

**Test.** `TestRestoredTaskThatNeverStartedHasEmptyLogs`. The expected failure is `TestRestoreReportsLogsThatWereLostWithTheirCells`.

**Second fix.** Silence claimed that the logs were complete, which the ledger cannot know. A restore now records whether a disk was replaced or sent no inventory. `task logs` then says that logs may be missing, for each program that was unfinished at the backup, was due before the restore,
and has no result from before it. The cost is that message for tasks that never ran on that disk, and two reads for the logs of a restored task. The expected failure is now an ordinary test, with `TestLogsNameARestoreThatHasLackedADisk`.
