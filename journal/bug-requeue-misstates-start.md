# A requeue estimates the last possible start

**Found by** an independent test of users' workflows.

**How it showed.** On an idle fleet, the requeue of a task that had run answered with a start in 59 minutes, without `unlikely`. The task started at once.

**Cause.** `readmitTask` defers such a task without an estimate, and leaves its placement to the retry that follows.

**Open.** A fix was not reached. The planner reads the decision's window: `window_unlikely` removes a task from the plans, and a near `window_start` changes its rank in the queue. So a true window would also change placements.

**Test.** The expected failure of `TestRequeueOnAnIdleShardEstimatesAPromptStart`.
