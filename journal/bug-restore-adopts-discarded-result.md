# A restore failed a running task with a discarded result

**Found by** an independent test of restore.

**How it showed.** A job failed on a full disk, or after it was fenced, and its next instance was running. After a restore the task was `FAILED`. The
log lines of such an earlier instance also vanished without a notice.

**Cause.** A stored result does not say whether the ledger acknowledged it. The restore guessed that from epochs and attempts, but many restarts use no attempt.

**Fix.** `Object.unsaved_logs` names the instances that ended without an acknowledged result, and every replica has that record. The cells
return those entries. The shard ignores their results, and names their logs again. Counting copies was rejected: a retried result has three.
The guess remains for an instance of which no replica's agent has kept the record. A job that failed while the servers were down needs it too.

**Tests.** `TestRestoreIgnoresAResultThatTheLostHistoryHadDiscarded`, `TestRestoreNamesTheLogsOfAnInstanceThatEndedInTheLostHistory` and
`TestInventoryNamesOnlyTheInstancesThatWereDiscardedBeforeTheRestore`.
