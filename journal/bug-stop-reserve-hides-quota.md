# A critical task could not take the energy of a stop reserve

**Found by** a sweep, in Contention seed 112063554.

**How it showed.** A critical task was rejected for its tenant's energy quota, which a standard task held with a window in the future.

**Cause.** A task holds the larger of its work and its reservation, but the search for victims counted only its work. A window that consisted mostly of a stop reserve seemed to free too little.

**Fix.** The search counts what the task holds.

**Test.** `TestCriticalTaskTakesTheEnergyOfAStopReserve`.

**Cost.** None.
