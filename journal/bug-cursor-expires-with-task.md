# A recent cursor expired with a task

**Found by** an independent test of the ledger.

**Symptom.** A cursor of 20 s got `out_of_range` after an unrelated task with a large spec had expired. On two shards, so did the cursor of a watch of one task after that task had expired.

**Cause.** The scan read the spec of every task before it applied the filter. A watch of one task looked up its shard again, although the cursor names it.

**Fix.** The conditions on the record come first, and the watch of an unknown task takes its shard from the cursor. That left the watches that select the expired task. Expiry now moves a spec's key to a table that is ordered by the sequence of the task's last record, and deletes the spec when the feed discards that sequence.

**Cost.** A large spec stays on disk for as long as a small one does in the feed. Those specs are bounded by the feed and by the tasks that were live at its start.

**Test.** `shard.TestExpiryOfALargeSpecEndsNoWatch`, `store.TestFeedHasTheLargeSpecOfEachRevisionAsItWasAmended`, `server.TestCursorOfOneTaskOutlivesThatTask`.
