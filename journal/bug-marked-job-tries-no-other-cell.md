# A job that lost an overrun ignored a free window on another cell

**Found by** an independent test of overruns.

**Symptom.** The job waited for an overrunning job on one cell, and was rejected although another cell had a free window.

**Cause.** [An earlier fix](bug-overruns-cycle-for-power.md) vetoed the best placement, and tried no other.

**Fix.** After a veto, `nominateOtherCell` searches the free load of other cells. Preemption needed [another fix](bug-overrun-hides-preemption.md).

**Cost.** Up to `preemptionProbeCount` more searches for each veto.

**Test.** `TestJobThatLostItsOverrunReservesAWindowOnAnotherCell`.
