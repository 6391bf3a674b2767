# In a crosslink gap, tasks started where they could not fetch their inputs

**Found by** an independent tester. Release 0.4.0 has it too.

**How it showed.** A file was ingested with `--platform-only`, and that platform's crosslink had a planned gap. A task that read the file started on another platform, waited for it there, and was rejected.
With ground cells, the reverse happened too: 2 of 12 tasks started on the isolated platform, although their input was only elsewhere in orbit.

**Cause.** `isBlockedByIsolation` asked whether a task has inputs, and not where they are. It barred the platform that held them, and no other. A usable ground cell lifted the bar, although an ingest has no copy on the ground.

**Fix.** `canReachInputs` follows the copies of a task's first 16 inputs. A platform that cannot reach them is barred while an allowed one can, and an isolated platform is barred only in favor of one that can.
The platform of a task's recovery point is not barred for its inputs, since the point may exist nowhere else. The copies of an artifact on another shard are unknown, so that case is as before.

**Tests.** `TestTaskStartsWhereItCanReachItsInput` and `TestTaskWaitsForTheCrosslinkToItsInput`. Both fail without the fix, and the tester's scripts pass.
