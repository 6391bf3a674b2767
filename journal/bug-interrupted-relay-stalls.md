# An interrupted relay asked again for each finished file

**Found by** an independent test of [the relay of many files](bug-relay-stalls-on-many-files.md).

**How it showed.** A task read 3,003 outputs from cells of 0.1.0, and the leader was killed after 1,800. No file arrived for about 50 s, and the task took 68 to 86 s instead of 15 to 20 s. The content was right.

**Cause.** The next attempt resumed every file at its length, and a positive offset costs one call to the server.

**Fix.** The cache's entry remembers the finished files until its fetch succeeds.

**Cost.** The paths of an incomplete fetch stay in memory.

**Test.** `TestInterruptedFetchSkipsItsFinishedFiles`.
