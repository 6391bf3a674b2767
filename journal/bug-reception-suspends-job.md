# An arriving copy suspended a job that filled its cell's heat

**Found by** an independent test of the core. A critical job of 1,700 W was accepted on an idle cell, got almost no power while other jobs' checkpoints arrived there, and was rejected.
A running job that forbids suspension restarted for one such copy.

**Cause.** During a reception the cell lowered the jobs' heat limit by that of a sixteenth of the link, and shed as for a cut. The planner leaves that heat free only as a preference, so the cell took what the ledger had promised.

**Fix.** Jobs are shed only for the sensed limit. A reception then throttles them, the lowest first, but none below its minimum power. A cell whose jobs leave less than 1 W
receives with the 1 W of its overhead, as [one without heat](bug-heatless-cell-blocks-commits.md) did, and that special case is gone from the agent.
No job waits for bytes that the port holds back. A first version ignored them only at the overhead's limit: jobs that left 1 to 5 W free then waited 3 to 12 s for a requested chunk to pass the port.
It also trusted a port that the hardware need not enforce, so the received bytes must now agree with the limit.
The job above now takes 11 s for its 10 s of work, since it still waits for the heat of earlier bytes to decay.

| Option | Why not |
| --- | --- |
| Always reserve the sixteenth in the ledger | A task that needs all of a cell's heat would no longer fit. |
| Throttle no job either | Every full cell would receive ten times slower, to spare flexible jobs half a percent. |

**Test.** `TestReceptionSuspendsNoJob`, `TestJobThatFillsTheHeatStartsAndReceivesWithTheOverhead`, `TestJobWaitsOnlyForBytesThatThePortDoesNotHoldBack`.

**Cost.** A copy to a cell that is full of jobs at their minimum gets 6.7 MB/s instead of 70 on a link of 10 Gbit/s, and its job waits longer in a call.
The evaluator's goodput of 4 hours of the mission on 24 cells stayed at 0.785 and 0.773 (seeds 7301 and 7302).
