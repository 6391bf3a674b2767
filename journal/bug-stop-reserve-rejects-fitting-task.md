# A stop reserve got a task rejected that fitted an idle cell

**Found by** an independent test of [the fix](saves-in-one-place.md) that caused it.

**Symptom.** A job of 6 s with `forbid_suspension` and a stop signal was deferred on a cell that was idle for 14 s and then reserved beyond its deadline. It was rejected.

**Cause.** While the task had slack, its demand included up to 15 s of its stop reserve, whether or not any window had that.

**Fix.** The reserve is required only if the cell has such a window before the deadline, and the task is one that reserves at once. Any other task would wait for a window that others can take.

**Cost.** A batch task, or one in a long backlog, can again start directly before a window without slack, and lose its work if it overruns.

**Test.** `TestStopReserveExcludesNoTaskThatFitsOnlyWithoutIt`.
