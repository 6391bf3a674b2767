# A restore chose the wrong run of a job whose disk was rolled back

**Found by** the simulation, in 8,000 restore seeds from 103000000 at 09a6f3e1.

| Seed | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 103003049 | An acknowledged result, with its outputs, was replaced by that of a claim | The claim's cell listed nothing older, which passed for its adoption. That inference outweighed the holders' marks | A marked version refutes every claim that does not continue it |
| 103000001 | The partner's point was discarded | The source's claim refuted it, although that was refuted itself | Only a version that is kept refutes another |
| 103000549, 103001267 | A success, or much work, was discarded for a checkpoint of the first run | That checkpoint may have been acknowledged | It yielded if it was unmarked, and added no output to what both runs share. That broke a promise, and [was undone](bug-restore-replaces-checkpoint.md) |
| 103004223 | A failure prevailed over the later success | It may have been acknowledged, although it followed the restore | A failure after the restore's time refutes no success |
| 103000511 | A success showed no failed attempt | The second run repeats the number of the first | The outcome counts the discarded attempts too |

**Tests.** In `planner/restored_rollbacks_test.go`.

**Cost.** None.

## No fix exists for a failure from before the restore

This is what remains of `restore-discards-unreplicated-work`: 5 of those 8,000 seeds. Seed 103000151, which was first ascribed to a plain reset, has a rollback too.

A job fails for good in a gap, and copies its result. Its disk is rolled back, and it runs again under its grant, and succeeds. Take two histories, in which the servers are lost between the failure and the rollback.
In the first, the cell has a moment of contact: the failure commits, the tenant reads it and its outputs, and the servers are lost before a schedule leaves them. In the second it has none.
The rollback erases what the cell knew, and the holders have seen the same schedules. So every inventory is the same, and a restore that keeps the success in the second history changes committed outputs in the first.

The task therefore fails, as it would have without the rollback. The expected failure and `TestRestoreKeepsAFailureThatWasAcknowledgedJustBeforeTheServersWereLost` send the same inventories. The simulation still fails on such a seed, unless the lost history did acknowledge the failure.

| Option | Why it lost |
| --- | --- |
| An unmarked failure yields to a claimed success | A prototype passed 6 of the 7 seeds that failed this way, and turned the acknowledged failure of that test into a success with other outputs |
| The link plan shows a gap from the failure to the restore | A plan is a forecast, and the lost history may have changed it. Not built |
| Tell the holders before each acknowledgement | A holder that is in a gap, or whose receipt was lost, hears nothing, and would testify wrongly. Not built |
