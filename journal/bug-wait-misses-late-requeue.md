# A wait missed a requeue on another shard

**Found by** reading, and reproduced by unit tests.

**Symptom.** A wait for several tasks returned the failure of one that had been requeued before the last of the others ended.

**Cause.** A watch does not order the commits of different shards.

**Fix.** Before it returns, a wait for several tasks reads the failed and rejected ones again, and goes on if one has changed.

**Cost.** Those reads, which need the shards of those tasks.

**Tests.** `client.TestWaitSeesARequeueThatItsWatchDeliversLate`, `test_late_requeue.py`.

An independent test of this fix found that the second read failed a finished wait while a failed task's shard was down. The wait now returns what it has seen (`TestWaitReturnsAFailureWhoseShardIsDown`).
