# The tail of a wave with stateful jobs

## Problem

With half the jobs stateful, the worst 10 s of a wave of 400 requests a second had a p99 of 67 to 260 ms. We expected the planner's replication work to hold the shard's loop.

## Cause

A build logged each step of the loop and each write of the log that took more than a few milliseconds. The scenario is `umbra scenario generate wave --stateful 0.5`.

| Run | Worst 10 s p99 | What was slow |
| --- | --- | --- |
| 150 s on 8 cores, everything on one slow disk; two machines | No answer to some requests; P2 and P4 late | Writes of the log, up to 5.5 s |
| The same with the agents' data in memory; four machines | 151 to 866 ms | Steps and writes alike, each up to 0.1 to 0.4 s |
| The same on 4 contended cores, with all data in memory and the loop's CPU time measured | 329 ms | The slow steps took 38.8 s, of which 4.9 s were CPU time. Only 6 used 10 ms or more, and none over 13 ms |
| 40 s with `--min-power 100` on 32 idle cores, one disk; three runs | 12.4, 8.7, 13.4 ms | 233 to 294 writes above 6 ms, counting the start and the cleanup, and 5 to 24 steps |
| The same with the agents' data in memory, alternating with those | 8.7, 7.4, 8.9 ms | 44 to 79 writes, and 2 steps |

So the guess was wrong. The servers wait for the disk and the cores that they share with 640 simulated cells, each of which syncs every checkpoint of three
copies. A real fleet has its own. `umbra scenario run --fleet-dir` now puts the agents' data elsewhere, as `umbra bench --fleet-cpus` does for their CPU time.

## One change in the loop

While the planner had a backlog, a command that arrived during a tick waited for the rest of it, for the next tick, and for a third before its commit was noticed.
The loop now leaves out the second when only a few commands wait. All the runs on 32 cores include this, so it has no figure of its own.

## The full wave

With three servers, the fleet and the load on five machines, the worst 10 s of 150 s had a p99 of 18.0, 14.8 and 14.6 ms. Alternating with those, `8aa8782` had 14.3, 17.4 and 18.6 ms.
So the tail came from the shared disk and cores, and no change of ours removed it. Two earlier runs on five other machines had 23.8 and 23.5 ms; an unloaded call's p99 was 14 ms there.
