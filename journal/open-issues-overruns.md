# Known issues of overruns that stay open

Tests of the fixes for other overrun bugs showed both, in the planner alone.
Their fixes were not reached: each needs a new stored field. The causes come from reading the code.

| Issue | Symptom | Cause | Proposed fix | Test |
| --- | --- | --- | --- | --- |
| `distant-window-takes-quota-of-overrun` | A job is suspended for a window 10 minutes ahead on another shard. [On one shard](bug-distant-window-takes-quota-at-extension-end.md) that is fixed for a job that can run and a waiter that may take quota. | The escrow withholds the share for any waiter, to keep the order of priorities, and `mustOfferQuota` then ends the extension. | Tell the shard whether the waiter can claim the quota later, and extend if so. | `quota.TestOverrunKeepsItsQuotaFromADistantWindowOfAnotherShard` |
| `lost-overrun-repeats-postponement` | A job of 2 s started 36 times in 2 minutes, and was rejected. | It postpones a job for its duration only, so that job stops each of its overruns. | Count the lost overruns, and preempt nothing after a few. A second run may be faster, so one loss proves nothing. | `TestJobThatLostItsOverrunDoesNotRepeatAPostponement` |
