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
