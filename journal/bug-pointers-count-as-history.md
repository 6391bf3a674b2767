# Pointers to unfinished tasks counted as history

**Found by** an independent test of the replicated core.

**Symptom.** On two shards with a limit of 300 kB, a tenant without a finished task was refused after 2,500 submissions.

**Cause.** A home never learns when a task ends, so it counted each pointer as finished at once. That count was also the only bound on the pointers' disk space.

**Fix.** Pointers have a count of their own. Its bound is the history limit plus 2 KiB for each live task that the tenant may have, and for at least a million, so unfinished tasks cannot reach it.
A pointer now counts until a retention after its deadline. It counted for one retention before, so refused submissions with a deadline in the year 9999 could fill a disk.
Telling the home of each task's end was rejected: it costs a commit for every forwarded task.

**Cost.** By default a tenant can take 18 GB of a shard instead of 8. One that has 10 GB of pointers with distant deadlines on a shard needs a higher limit.

**Tests.** `store.TestPointersToUnfinishedTasksAreNoHistory`, `store.TestPointersAreBoundedUntilARetentionAfterTheirDeadlines`.
