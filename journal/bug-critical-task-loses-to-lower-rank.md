# A critical task seemed to be rejected behind lower ranks

**Found by** the simulation, in Save seed 91000005, as `critical-task-loses-to-lower-rank`. The check was wrong.

The task had failed after 8.2 s at its `max_duration`, and was requeued from a checkpoint at 0.2 s. So it was planned for 8 s, and was rejected when that no longer met its deadline.
The check took its `duration` of 3.6 s, and found 5 s in which it could have started. By the time that it needs, a cell had been free for 0.3 s.

The check now adds the extensions that a task has already used, as that of save times did. `TestPreemptionFollowsNeedAndRank` has the seed.

Save seed 103000120 failed likewise for an energy quota. A restarted critical job held that for twice its run time, and the check had counted only the time until its deadline.
