# Watches repeated changes, or could not resume

**Found by** an independent test of the clients.

**How it showed.** A Python watch that resumed after `break` gave revisions 1, 2, 3, 1, 2, 3. `task watch ID` printed no cursor, and never ended with one.

**Cause.** A server's cursor covers a whole response. The command had two branches, each with half of the behavior.

**Fix.** Within a response, Python appends each shard's last returned position to the cursor; a count would not do, because shards interleave differently in a replay. Only the Python client reads such a cursor. The command prints its cursor, and a resumed one ends once it has caught up and its tasks have finished.

**Test.** `test_watch_resumes_after_each_change`, `testResumedWatchOfIDs`.
