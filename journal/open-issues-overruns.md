# Known issues of overruns that stay open

Independent tests of overruns, and the planner's tests of other fixes, showed these.
A fix was not reached unless the row names an attempt. The causes come from reading the code.

| Issue | Symptom | Cause | Proposed fix | Test |
| --- | --- | --- | --- | --- |
| `distant-window-takes-quota-of-overrun` | A job is suspended for a window 10 minutes ahead. | `mustOfferQuota` ends the extension for any waiter, also of another shard, and its window then holds the quota. | [One attempt failed](bug-distant-window-takes-quota-at-extension-end.md). Let the waiter reserve, and let overruns use that quota until its window. | `TestSuspendableOverrunKeepsItsQuotaFromADistantWindow`, `quota.TestOverrunKeepsItsQuotaFromADistantWindowOfAnotherShard` |
| `overrun-hides-preemption` | A critical job that lost an overrun is rejected although it could drop a batch job. | After a veto, `nominateOtherPreemption` only postpones, and only in the last window. | [Evicting in that window failed](bug-last-window-eviction-is-futile.md). Store the lost run time, and preempt early enough for it. | `TestCriticalJobThatLostItsOverrunEvictsOnAnotherCell` |
| `lost-overrun-repeats-postponement` | A job of 2 s started 36 times in 2 minutes, and was rejected. | It postpones a job for its duration only, so that job stops each of its overruns. | Count the lost overruns, and preempt nothing after a few. A second run may be faster, so one loss proves nothing. | `TestJobThatLostItsOverrunDoesNotRepeatAPostponement` |

An independent test on real processes showed `lost-overrun-repeats-postponement` with a critical job too. It failed after 13 starts in 70 s, during which the postponed job of 20 s did not finish.

## `save-blocks-critical-task`

**Found by** an independent test of overruns and grace periods.

**Symptom.** A critical task with 15 s of slack was rejected while a batch job saved its state for an earlier preemption, or for the quota of another tenant.

**Cause.** `setPermissions` gives nothing of a moving job, except of one that saves for the quota of the same tenant.

**Outcome.** A fix was not reached. It must shorten a grace period that has begun, which costs the job its unsaved work.

**Tests.** `TestCriticalTaskPreemptsAJobThatSavesForAPreemption` and `TestCriticalTaskPreemptsAnOverrunThatSavesForTheQuotaOfAnotherTenant`.

## `extended-deadline-misses-save-time`

**Found by** an independent test of the latest fixes. It is not a regression of those.

**Symptom.** An overrunning job's deadline was 2 s before a booking, and an update extended it 16 s before that booking. The job got 5 s of its grace period of 12 s, and restarted from the beginning.

**Cause.** Only the end of an extension calls `scheduleOverrunEviction`, which ignores a booking after the deadline. `amendLiveTask` does not call it.

**Outcome.** A fix was not reached. The update must schedule the eviction.

**Test.** `TestOverrunGetsItsSaveTimeAfterItsDeadlineIsExtendedBeyondABooking`.
