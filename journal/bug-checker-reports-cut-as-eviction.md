# The simulation reported a stop for a cut as a futile eviction

**Found by** seed 9607248 of `TestEvictionWorkload`.

**Symptom.** "transaction 140 evicts task 61 on p0-c0, but the next starts no task that had a reservation there".

**Cause.** The check was wrong. A cut left 300 W for a job that needed 450 W and forbade suspension, so the planner had to stop it. A job that is shed keeps the cause of its scheduled eviction,
here `PREEMPTED` for memory, and the checker identifies evictions by that cause. It allowed for this only if the job was suspended.

**Fix.** `isStoppedByCut` exempts a job that forbids suspension and already had that cause, if its cell's new limits are exceeded before its reservation ends. Every other eviction still needs a beneficiary.

**Cost.** None. The planner is unchanged, so the decision of such a job names the eviction and not the cut.

**Test.** `TestCheckerDistinguishesACutFromAFutileEviction`.
