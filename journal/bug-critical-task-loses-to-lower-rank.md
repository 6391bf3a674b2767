# A critical task seemed to be rejected behind lower ranks

**Found by** the simulation, in Save seed 91000005, as `critical-task-loses-to-lower-rank`. It is still open.

The task had failed after 8.2 s at its `max_duration`, and was requeued from a checkpoint at 0.2 s. So it was planned for 8 s, and was rejected when that no longer met its deadline.
The check takes its `duration` of 3.6 s, and finds 5 s in which it could have started. By the time that it needs, a cell had been free for 0.3 s.

Save seed 103000120 failed likewise for an energy quota. A restarted critical job held that for more than the time until its deadline, which is all that the check counts.

So the check is probably what is wrong. Counting the extensions made both seeds pass (64e2692e, 5f5034cf), but a review found that less strict, and it was undone.
Left to try: a check that takes the needed time from the simulated job's own run, instead of from the planner's record.
