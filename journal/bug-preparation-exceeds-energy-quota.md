# The time to prepare a job exceeded the energy quota

**Found by.** The developer who fixed [the padding](bug-padding-exceeds-energy-quota.md).

**How it showed.** Under a quota of 1 kJ, a task of 1 kJ with 1 GiB of state held 11.7 kJ.

**Cause.** Admission compared only a task's work with the free quota. Its reservation also has time to restore its state, to stage its inputs and to handle its stop signal.

**Fix.** A task waits for the energy of its restoration and its stop signal too, on one shard and between shards. Its first reservation is then trimmed to that and what is free besides.
The trimming takes only the staging time of a window, which depends on the cell, or the preparation of a job whose work nearly equals the total. Such a job is extended when it reports its delay.

**Not chosen.** Rejecting a task whose work fits the total, but not with its preparation, would stop tasks that run today.

**What is left.** A later profile of a job that forbids suspension still gets its grace period beyond the quota, since its unsaved work comes first.

**Test.** `TestTimeToPrepareAJobStaysWithinTheEnergyQuota` and `TestTaskWaitsForTheEnergyToPrepareItsJob`.

**Cost.** Fewer tasks with large states run at once under an energy quota. A trimmed job may find the time behind its reservation booked.
