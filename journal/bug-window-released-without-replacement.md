# A task gave up its window before it had another

**Found by:** An independent test of the planner.

**Symptom:** Raising a priority, shortening a deadline or submitting a consumer got a task with a reserved window rejected. Reading the code also showed that an update erased the precedence of a preempted task.

**Cause:** `updateTask` and `ExpediteTask` released the window and relied on a retry, which runs after the fills. Precedence is derived from the decision's reason, which an update replaced.

**Fix:** `exchangeWindow` searches while the task holds its window, and commits the new one in the same transaction. Without one, the task keeps its window, or a shorter deadline is refused. An update keeps the cause of a displaced task. Cost: a producer searches once for an earlier window, and afterwards moves forward only into free load.

**Test:** `internal/planner/reserved_window_test.go`.
