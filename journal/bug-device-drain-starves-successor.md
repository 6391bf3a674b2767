# A device's drain left an accepted task without any power

**Found by** an independent test of the core. A critical task of 1,650 W was accepted from now, got nothing for 4 s, and was rejected. It had suspended a job whose device draws 150 W.

**Cause.** The cell withholds that device's power for 4 s, and gave an increase whole or not at all. The planner did not know of the drain.

**Fix.** During a drain a job gets the part that fits, if that reaches its minimum. The task now ends 0.4 s later than without the device.
Waits for heat stay whole: they last about a second, and each of their steps would change the grant.

A plan that suspends a job with devices adds the work that its task loses to the task's demand, as it does for staging. So the task is accepted only if it still finishes.

**Test.** `TestSuccessorGetsThePowerThatADrainLeaves`, `TestPlanAllowsForTheDrainOfADeviceThatItSuspends`.

**Cost.** Such a plan is fitted twice. With the planner's part, the evaluator's goodput of 4 hours of the mission on 24 cells went from 0.784 to 0.782 (seed 7301), and from 0.773 to 0.774 (7302).

**Still open,** as `device-drain-delays-start`: a drain is not on the timeline, so a later plan can take its power as free.

| Option | Obstacle |
| --- | --- |
| Book the drain on the timeline | The job would follow that segment, and run. It needs a kind of segment that the ledger counts and the cell does not grant, in every path that shortens a profile. |
| Demand 4 s of slack from every plan on such a cell | It would reject the task above, which now finishes. |
| End the drain at the first idle measurement | Queued work that draws little may precede work that draws much. |
