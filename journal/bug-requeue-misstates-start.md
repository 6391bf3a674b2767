# A requeue estimates the last possible start

**Found by** an independent test of users' workflows.

**How it showed.** On an idle fleet, the requeue of a task that had run answered with a start in 59 minutes, without `unlikely`. The task started at once.

**Cause.** `readmitTask` defers such a task without an estimate, and leaves its placement to the retry that follows.

**A first fix failed.** The planner reads the decision's window: `window_unlikely` removes a task from the plans, and a near `window_start` changes its rank in the queue. So a true window would also change placements.
The attempt stated the result of `estimateStart` in the window, and made the waiter ignore it. On an idle fleet the answer was then `unlikely`, in the test and on real processes, although the task started at once: that estimate assumes that a search has found no free load.

**Fix.** The requeue runs the search of `task explain`, and states its start without reserving it. The window then affects the task's rank as any other estimate does.
The tasks of a bulk requeue can each be told the same free load, until the retry that follows decides them.

**Tests.** `internal/planner/requeue_estimate_test.go`.
