# The measurements of 0.5.0

These are the runs behind the figures of 0.5.0 in [Performance](../docs/performance.md). [Where the time goes](where-the-time-goes.md) has the earlier runs of the mission.

## Beside 0.4.0: cede094c

On an idle virtual machine with 32 cores, 70a070e9 and the candidate alternated three times. Changes of the planner landed after this commit. No run violated a promise.

| Command | Figure | Candidate | 0.4.0 |
| --- | --- | --- | --- |
| `taskset -c 0-15 umbra bench --duration 12s --fleet-cpus 16-31 --eclipse` | p99, ms | 37, 41, 55 | 384, 47, 70 |
| | Estimated goodput | 0.938, 0.934, 0.945 | 0.936, 0.928, 0.934 |
| | Windows kept | 0.992, 0.975, 0.981 | 0.992, 0.984, 0.990 |
| `bench/run evacuation-cold`, on 6 cores, in tmpfs | Seconds, for a wire time of 24 | 29.2, 29.2, 29.3 | 29.3, 29.2, 29.3 |
| | Longest pause, s | 1.23, 1.35, 1.23 | 1.31, 1.38, 1.21 |
| `bench/run -s 7 cut -- --cells-per-process 16`, on 8 cores | The cut reaches a watch, ms | 349, 309, 276 | 352, 306, 358 |
| | The draw follows, ms | 21, 24, 20 | 27, 22, 34 |

The first run of 0.4.0 was also the machine's first. This machine was slower than that of [0.4.0's own figures](measurements-0.4.0.md), whose p99 was 23 to 29 ms.

## The mission on 640 cells

**Question for a machine of 32 cores:** do the last fixes keep every promise and the goodput at full size, also on a fresh seed, and with the links as scaled? The development machine is never idle for the 17 minutes of a run.

Each is one run of the command in [Performance](../docs/performance.md#on-640-cells). P1 to P5 held in all of them.

| Build, seed | Links | Lost to the host | Goodput | p50; p99; worst 10 s, ms | Windows kept | Evacuations |
| --- | --- | --- | --- | --- | --- | --- |
| 88abe837, 9101, on which the planner was partly tuned | 100 times as fast | 3% | 0.792 | 5.9; 49; 167 | 96.5% | 168 of 169 jobs, in 2.0, 9.3 and 6.1 s |
| 3dbd5f61, the release's code, on the fresh seed 9103 | 100 times as fast | 2% | 0.766 | 6.8; 51; 320 | 96.3% | All 61 jobs, in 0.05, 36.5 and 2.2 s. One job paused for 40 s |
| 750ccc6e, 9102, only the first 600 s | As scaled | 4% | 0.072, with most tasks unfinished | 9.1; 74; 199,000 | 98.1% | 7 of 328 jobs, whose states needed three to five times the warning |

The two seeds also differ in their builds, so the runs cannot tell which of the two costs the goodput. The job that the first run did not save, and the second's slow evacuation and long pause, were not traced. One of its cuts took 621 s to commit, about the length of a gap, and the checker accepted that.
The run with scaled links ended with 566 calls unanswered, and 67 tasks that had outlasted their deadlines. One of its cuts took 208 s to commit, which the checker accepted. None of these was traced, nor was it checked which cells were fenced.
That whole run [needs more memory](where-the-time-goes.md#with-the-links-as-scaled) than the machine has.

## The last sweep: 8412798f

500 new seeds of each of the eight workloads with cells, from 115000000, had one failure. In Pipeline 115000087 an object still had two copies 90 s after the last fault.
Its repair was queued behind others on one platform, which were completing at about one in 3 s. Why they were that slow was not traced.
