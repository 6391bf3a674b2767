# An overrunning job lost its power during a save for quota

**Found by** an independent test of overruns.

**Symptom.** A task needed the quota and the memory of a job with a stop signal. The job was evicted within its grace period, and restarted at step 0.

**Cause.** The save is a move without a target, during which no reservation was extended. So the job's power ended with its extension.

**Fix.** A job with a stop signal is extended during a save for quota too. The waiter still takes the quota when the save time or its slack ends.

**Cost.** The waiter starts up to one grace period later. Until the save ends, no task of another tenant can take the extended load, so a critical one without that slack is rejected: the known issue [`save-blocks-critical-task`](open-issues-overruns.md).

**Test.** `TestOverrunHasPowerThroughoutItsQuotaSave`.
