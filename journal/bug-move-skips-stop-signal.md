# A drain moved a job without its stop signal, or too late for its deadline

**Found by** an independent test of moves, as `move-skips-stop-signal` and `drain-costs-deadline`.

**Symptom.** A job whose slack was less than the wire time of its declared state got no signal, and repeated all its work.
One with slightly more slack was signalled, waited for twice the wire time, and was rejected. Both would have finished in place.

**Cause.** The grace period was shortened to nothing, although the planner assumed that the job would save. A drain did not compare the transfer with the slack.

**Fix.** A drain without a maintenance leaves a covered job in place if its slack is less than three wire times and its grace period, of which at most 2 s count.
A job that saves only on its signal, and leaves a healthy cell, keeps the grace time that it reserves on the target, which is at most half of the slack.

**Cost.** A drain waits until such a job has finished.

**Tests.** `TestDrainLeavesAJobWhoseDeadlineAllowsNoSignalledMove` and `TestMaintenanceGivesAnOverrunningJobItsGracePeriod`.

**Two parts were undone** after a further independent test. Leaving the job in place before a maintenance let the window stop an overrun without its signal.
Keeping the grace time on a degraded cell got two jobs rejected that had succeeded without their signals. The planner knows only the declared size of a state, so either choice is wrong for some job: `degraded-move-misjudges-signal` stays open.
