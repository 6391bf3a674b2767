# A recent cursor expired with a task

**Found by** an independent test of the ledger.

**Symptom.** A cursor of 20 s got `out_of_range` after an unrelated task with a large spec had expired. On two shards, so did the cursor of a watch of one task after that task had expired.

**Cause.** The scan read the spec of every task before it applied the filter. A watch of one task looked up its shard again, although the cursor names it.

**Fix.** The conditions on the record come first, and the watch of an unknown task takes its shard from the cursor. A watch that needs the expired spec still fails (known issue `watch-of-expired-large-spec`); the spec's row would have to last as long as the feed.

**Cost.** None.

**Test.** `shard.TestExpiredSpecEndsNoWatchOfOtherTasks`, `server.TestCursorOfOneTaskOutlivesThatTask`.
