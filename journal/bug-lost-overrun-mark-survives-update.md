# A task with `max_duration` was rejected behind an overrunning job

**Found by** an independent test of overruns.

**Symptom.** A job lost its overrun, and an update then gave it a `max_duration`. It stopped no overrun, and was rejected.

**Cause.** Only a requeue cleared `HasLostOverrun`, which [an earlier fix](bug-overruns-cycle-for-power.md) had added.

**Fix.** `amendSpec` clears it when the job may no longer overrun.

**Cost.** None.

**Test.** `TestUpdateThatSetsMaxDurationClearsALostOverrun`.
