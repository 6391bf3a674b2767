# Known issues of overruns that stay open

An independent test of overruns found the first two, and a regression test of the planner the last.
No fix was attempted: each changes how jobs yield to each other, and there was no time for an independent test of that. The causes come from reading the code.

| Issue | Symptom | Cause | Proposed fix | Test |
| --- | --- | --- | --- | --- |
| `distant-window-takes-quota-of-overrun` | A job is suspended for a window 10 minutes ahead on another shard. [On one shard](bug-distant-window-takes-quota-at-extension-end.md) that is fixed for a job that can run and a waiter that may take quota. | The escrow withholds the share for any waiter, to keep the order of priorities, and `mustOfferQuota` then ends the extension. | Tell the shard whether the waiter can claim the quota later, and extend if so. | `quota.TestOverrunKeepsItsQuotaFromADistantWindowOfAnotherShard` |
| `overrun-hides-preemption` | A job that lost an overrun was rejected although it could preempt a batch job. | `nominatePlacement` vetoes the best placement, and [then searches only free load](bug-marked-job-tries-no-other-cell.md). | Exclude vetoed cells from `findPreemptionPlan`. | `TestJobThatLostItsOverrunPreemptsOnAnotherCell` |
| `lost-overrun-stops-beginning-overrun` | A job that lost an overrun stopped another job as its overrun began. | `mayStopOverrun` allows every immediate start, also one at the end of another job's reservation. | Check the reservations that end between now and the start. | `TestJobThatLostItsOverrunStopsNoJobWhoseOverrunBegins` |
