# An empty filter cancelled every task

**Found by** an independent test of the clients.

**How it showed.** `task cancel --group "" --state running` cancelled all running tasks. `--id ""` gave a random ID, and `--platform ""` removed a file's restriction.

**Cause.** An empty value counted as an absent flag.

**Fix.** An empty value of a filter flag or of a task's flag is a usage error.

**Test.** `testEmptyFlags`.
