# A device's drain left an accepted task without any power

**Found by** an independent test of the core. A critical task of 1,650 W was accepted from now, got nothing for 4 s, and was rejected. It had suspended a job whose device draws 150 W.

**Cause.** The cell withholds that device's power for 4 s, and gave an increase whole or not at all. The planner did not know of the drain.

**Fix.** During a drain a job gets the part that fits, if that reaches its minimum. The task now ends 0.4 s later than without the device.
Waits for heat stay whole: they last about a second, and each of their steps would change the grant.

A plan that suspends a job with devices adds the work that its task loses to the task's demand, as it does for staging. So the task is accepted only if it still finishes.

**Test.** `TestSuccessorGetsThePowerThatADrainLeaves`, `TestPlanAllowsForTheDrainOfADeviceThatItSuspends`.

**Cost.** Such a plan is fitted twice. With the planner's part, the evaluator's goodput of 4 hours of the mission on 24 cells went from 0.784 to 0.782 (seed 7301), and from 0.773 to 0.774 (7302).

## Later plans

A drain is not on the timeline, so a later plan took its power as free. On real processes, a task that was accepted 0.3 s into a drain was rejected.
`preemption.Drains` now derives the drains from the profiles of a cell's jobs with devices. Every fit adds the work that it would lose to them, and no preemption begins one that makes a task miss its deadline, unless it may drop that task.

The same run showed a second cause. The cell kept 150 W of heat for its idle port, although the drain left a waiting job less than that to spare, so the job waited for all 4 s. The port now gets only what the jobs and the drain leave.

The tests are those of `planner/device_drain_test.go`, and `TestReceptionLeavesTheHeatOfADrain`. A cell with devices reads their jobs for each fit.

**Still open,** as `device-drain-delays-start`: an extension or a lease of a job with devices runs until another task's reserved start. Ending it 4 s earlier would not help a window that follows the job's own reservation at once, and that is the usual one on a full cell.

| Option | Obstacle |
| --- | --- |
| Book the drain on the timeline | The job would follow that segment, and run. It needs a kind of segment that the ledger counts and the cell does not grant, in every path that shortens a profile. |
| Demand 4 s of slack from every plan on such a cell | It would reject the task above, which now finishes. |
| End the drain at the first idle measurement | Queued work that draws little may precede work that draws much. |
