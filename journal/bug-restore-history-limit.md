# A restore exhausted the history limit

**Found by** an independent test of operations.

**How it showed.** After 130,000 restored tasks had ended, their tenant's submissions were refused.

**Cause.** Decisions were counted from the version, which had jumped, so each task counted as 64 kB.

**Fix.** A decision version jumps by a multiple of 1,000, and the remainder is the count. A restored task with more than 1,000 decisions is undercounted.

**Test.** `TestVersionsThatARestoreHasSkippedAreNotCountedAsHistory` and `TestRestoreKeepsTheCountOfDecisions`.
