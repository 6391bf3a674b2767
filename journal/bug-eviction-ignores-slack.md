# A task with slack evicted an overrun unsaved

**Found by** a review of the design, as `eviction-ignores-slack`. The simulation had excused any evictor with under 15 s of slack. With a [stricter rule](saves-in-one-place.md#the-rule-in-the-simulation), Save seeds 92001227 and 92004908 showed it.

**Cause.** A task that fitted nowhere later started at once, whatever its slack. And a window was postponed only if all later reservations kept their order.

**Fix.** While its slack outlasts the save, such a task waits. A postponement also tries the order of the deadlines. A window that would have to pass a later one still shortens the save, which is `contention-loses-save`.

**Cost.** The task can lose the only free time that it fitted into.

**Test.** `TestTaskWithSlackDoesNotStartAtOnceInTheMemoryOfAnUnsavedLease`.
