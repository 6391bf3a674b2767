# In a crosslink gap, tasks started where they could not fetch their inputs

**Found by** an independent tester. Release 0.4.0 has it too.

**How it showed.** A file was ingested with `--platform-only`, and that platform's crosslink had a planned gap. A task that read the file started on another platform, waited for it there, and was rejected.
With ground cells, the reverse happened too: 2 of 12 tasks started on the isolated platform, although their input was only elsewhere in orbit.

**Cause.** `isBlockedByIsolation` asked whether a task has inputs, and not where they are. It barred the platform that held them, and no other. A usable ground cell lifted the bar, although an ingest has no copy on the ground.

**Fix.** `lacksInput` follows the copies of the first 16 inputs of a task that has no state yet. A platform that the plans keep from them until after the task's last start is barred, if an allowed one is not.
An isolated platform that has them is barred only in favor of one that can fetch them now. The copies of an artifact on another shard are unknown, so that case is as before.

**The first fix had two regressions,** which the tester of the fixes found. It applied to moves too, so a job on a failing platform had no target while its input's platform was isolated.
And it judged the crosslinks by the present, so a task was not dispatched for a gap in which its input's crosslink returned.
The second took a platform on which a task was still waiting for the input for one that had cached it (`TestWaitingFetchIsNoCachedInput`).

**Tests.** `TestTaskStartsWhereItCanReachItsInputInTime` and `TestJobLeavesAFailingPlatformAlthoughItsInputIsOutOfReach`, and the scripts of both testers.
