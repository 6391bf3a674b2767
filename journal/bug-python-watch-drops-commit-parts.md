# A Python watch dropped the later parts of a large commit

**Found by** an independent test of the clients. After a cut of 400 tasks with specs of 60 kB, the watch omitted 80 of 759 revisions without an error.

**Cause.** Two fixes met. A [large commit arrives in parts](bug-large-commit-blocks-watch.md) with one sequence, and the [client skips each position that it has returned](bug-watch-cursors.md). The index of a position restarts in each part.

**Fix.** Once a response is used up, the client forgets its positions in that response's commits, since the server's cursor covers them. It costs nothing. The Go client compares no sequences.

**Tests.** `clients/python/tests/test_watch_parts.py`.
