# A run that a quota held back ran its first tasks again and again

**Found by.** An independent test of clients and connectors.

**How it showed.** With 2 live tasks and a retention of 10 s, 11 of a run's 30 tasks succeeded 78 times, and the others never ran.

**Cause.** A pending run stored no progress. Each attempt began with its first task, and relied on request IDs, which expire.

**Fix.** The record has a bit for each task that exists or was refused for good, and is written also after an attempt that fails. An index would not do, since the tasks of one batch go to several shards and fail in any order.

**Test.** `TestPendingRunRepeatsNoTaskThatHasExpired`, and the simulation's seeds with a quota and a retention.

**Cost.** A write for each attempt that makes progress, of at most 1,250 more bytes.
