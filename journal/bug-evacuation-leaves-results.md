# A degraded cell took its finished results with it

**Found by** [an evacuation under load](loaded-evacuation.md), in which 15 of 103 jobs ran again.

**How it showed.** With the crosslink down or congested, the running jobs of a degraded cell left for its neighbors. Those that had exited kept their results there until it died.

**Cause.** A result commits only with a copy on another platform, and only its own cell could deliver it. The offer to a partner existed only for dispatched jobs out of contact.

**Fix.** That offer is now made in contact too. When a degraded cell reports that the copies of a result are late, the planner grants the task a partner. From 0.5 s after the exit, the cell copies the result to that partner alone,
offers it, and then resumes its commit. The partner becomes the result's holder, and delivers it if the cell is lost. A failure is not offered, as out of contact: that job runs again.
Not chosen: recording the neighbor's copy as a recovery point, which has no exit, so the job would run again from its last checkpoint.

**Tests.** `planner.TestNeighborDeliversTheLateResultOfADegradedCellThatDies` and `core.TestDegradedCellOffersALateResultInContact`. On real processes with the crosslink down, 6 of 6 jobs ran again before, and none after, in one run each.

**Cost.** One more transaction and one more copy for each late result of a degraded cell. A cell without a neighbor that could run the job still loses it.
