# A window that awaited its memory stayed deferred too near its deadline

**Found by** an independent test of plans as a lead, and then by `TestRandomCommandsKeepFootprintsWithinCapacity`, in its seed 8.

**Symptom.** A task was still deferred 2.9 s before its deadline.

**Cause.** A due window waits for up to 2 s for its predecessor's exit. That was bounded by its latest start, which for a job of under 3 s lies within the margin of a rejection.

**Fix.** The wait of a deferred task ends at that margin.

**Cost.** Such a task is rejected although its predecessor may exit in time for it. `TestCriticalWindowThatHasAwaitedItsPredecessorRevokesALaterOne` had relied on that wait, and now has a job of 3 s.
