# A critical task could not replace its blocked window

**Found by** a developer's sweep, in Save seed 112109496. A standard job was extended into the memory of a critical window 70 ms before that began. The critical task evicted nothing, and was rejected.

**Cause.** The window ended 177 ms before its deadline. The backlog had grown since, so a new plan had to leave 640 ms, and not even the same window fitted.

**Fix.** `newDemand` gives a task with a window at most the margin that this window has.

**Test.** `TestCriticalWindowKeepsItsMarginAlthoughABacklogHasGrown`.
