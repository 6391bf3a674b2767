# A pointer expired while its owner was down

**Found by** reading [the fix for late tasks](bug-pointer-expires-before-task.md), and reproduced by a test.

**Symptom.** After one shard had been down for 40 days, the home of a request ID decided it again, although the first task was unfinished.

**Cause.** A home deleted pointers by its own time, on the assumption that the owner's expiry keeps pace.

**Fix.** Once an hour, each leader reads every shard's cutoff of expiry, lowers it for overdue unfinished tasks, and commits the least as `pointer-cutoff`.
It commits nothing while a shard is down, is being restored, or has late tasks whose pointers are not extended. On several shards, the store deletes no pointer beyond that setting, and none without it.
A separate table for pointers was rejected, because it would not protect the rows that releases have written.

**Cost.** Three reads of every shard and one commit, for each shard and hour. Pointers share their table of expiry with programs, so after a day of a shard's outage, or of an unfinished upgrade,
the other shards stop freeing the disk space of expired programs. Reads omit those all the same.

**Test.** `server.TestRequestIDGetsNoSecondTaskWhileItsShardIsDownForTheRetention`.
