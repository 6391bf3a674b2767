# A rebalancing discarded work just before the job would have had power

**Found by** the simulation, in Save seed 92001898, as `move-skips-power-wait`.

**Symptom.** A suspended job moved after 1.3 s and lost 17.75 s, although its profile resumed it for its stop signal 1.7 s later.

**Cause.** Only a drain waited for a reserved resumption, and only for one that covered the job.

**Fix.** [Every move](saves-in-one-place.md) first tries to reserve the grace period. If it would still discard work, it begins only after the same wait, which now counts a resumption for the signal.
Two of 20,000 later seeds still break the rule on power waits, both at the job's own deadline. They belong to `contention-loses-save`.

**Cost.** Other jobs of the cell can be postponed by a grace period.

**Test.** `TestSuspendedJobGetsItsGracePeriodBeforeItMoves`.
