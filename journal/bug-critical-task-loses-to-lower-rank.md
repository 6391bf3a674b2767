# A requeued critical task was rejected behind lower ranks

**Found by** the simulation, in Save seed 91000005, as `critical-task-loses-to-lower-rank`.

The task had failed after 8.2 s at its `max_duration`, and was requeued from a checkpoint at 0.2 s. So it was planned for 8 s, and was rejected when that no longer met its deadline.
The check takes its `duration` of 3.6 s, and finds 5 s in which it could have started. By the time that it needs, a cell had been free for 0.3 s.

Save seed 103000120 failed likewise for an energy quota. A restarted critical job held that for more than the time until its deadline, which is all that the check counts.

The first guess was that the check is wrong. Counting the extensions made both seeds pass (64e2692e, 5f5034cf), but a review found that less strict, and it was undone.

**Cause.** A requeue kept the extensions of the earlier run as work to plan for. They are only a guess, since that run may have hung, and the same spec would have started as a new task.

**Fix.** The task keeps the longer plan while that can meet its deadline. `dropExpiredExtension` then returns it to its declaration, at the requeue or when it would expire. The check is unchanged.
Dropping the extensions at every requeue would be simpler, but a job that does need that time could then find no power for it.

**Cost.** Such a task can evict lower ranks, and still fail at its deadline, as a new one can.

**Tests.** `TestRequeuedTaskIsPlannedForItsDeclarationOnceItsEarlierRunTimeDoesNotFit`, and seed 91000005 in `TestPreemptionFollowsNeedAndRank`.
