# State first: one copy, one queue and short pauses

**Problem.** With ten minutes of warning at the customer's sizes, 0.1.0 saved at most a third of a cell's jobs. A move's chain
crossed three backplanes, at the rate of its hottest member. Real programs paused for seconds.

## Moves

| Decision | Reason |
| --- | --- |
| A degraded cell sends to the target alone | One crossing, also for a pinned job. The cost is that the last version has one healthy copy until the evacuation ends. A drain has time, and keeps the full chain. |
| The planner has the only queue | The agent queued again by the same estimates, without knowing other cells or the receivers' heat. Its one rule that mattered, that a copy must not age on the link, moved to the planner. Its limit of four captures became an order of reads by priority. The limiters only order bytes. |
| Rounds end by measured time | The old rule compared a declared dirty share with the whole link's rate. A program does not keep to the first, and a hot receiver does not offer the second. |
| A handoff that takes 0.5 s becomes a pre-copy | A silent receiver kept a job paused until it was declared lost. A handoff that was never reported cannot commit, so the job may resume, and the transfer goes on. |
| Jobs whose holders can take them go first | In the first run with hot receivers, 21 of 30 pinned jobs went to a cell without a copy, and took the heat of cells that held other jobs' copies. The source sent 518 MB. |

## Results

| Case | 0.1.0 | Now |
| --- | --- | --- |
| Hot receivers, both builds at once on a machine with a load near 100: time over wire time, longest pause | 0.65, 3.13 s | 0.38, 0.58 s |
| The same, in separate runs, before holders went first | 0.56, 3.11 s, at a low load | 0.89, 2.05 s, at a load of 180 |
| Ten minutes of warning in virtual time, seeds 1 and 71: jobs that lose nothing | | 100% of 240, 96% of 370 |
| One minute of warning, seed 72; use of the link | | 67% of 361; 0.999 |

On six virtual machines, `bench/evacuate` ran once for each row. Plain TCP carried the 5.4 GB in 11.4 s.

| Build | Power loss of a receiver | Seconds | Sent | Longest pause |
| --- | --- | --- | --- | --- |
| 0.1.0 | None | 14.65 | 5.55 GB | 1.33 s |
| Now | At the start | 12.73 | 3.59 GB | 0.86 s |
| Now | After 6 s, with four jobs there | 14.02 | 3.60 GB | 0.77 s |

The four jobs resumed on that machine 2 s later and found their states intact. That outage was not among the gaps in their logs, for a reason that is not known.
We suspected that `ReadLogs` loses the epochs after a lost one. It does not, on a local cluster with the same sequence (`testLogsAfterPowerLoss`).
That test found two other faults, both fixed: a dropped restored file hid an earlier epoch, and an epoch with no file left was not named as missing.

In the first table, the load differed too much between those runs to give the order's own gain.

The scaled warning on real processes is 2 s long, and has not shown this gain. At a load near 120 it saved 5% to 25% of the jobs, and at 200 both builds saved
3% to 18%. Its first timeline did show a fault: scaled states count as small, so all of a cell's jobs had the same two partners, which could not run them.
Jobs that take recovery points now get partners of their own.

A cold evacuation of 60 jobs of 100 MB at 10 Gb/s, in memory, has run only on that busy machine. It took 1.70, 2.12 and 2.49 times the wire time at loads of
60 to 115, and did not end within 2.5 times at 225. In two runs of 0.1.0, at 117 and 280, 41 and 13 jobs had left by then. So 1.2 times is not shown.

The one-cell chain broke an assumption: replicas were not added during a move, since its chain sufficed. The simulation found a job that exited during such a move
and could never commit its result.

## Pauses

A pause is the time to read each changed file, plus the time to write and send its new chunks.

| Change | Case | Without | With |
| --- | --- | --- | --- |
| New chunks are stored while the job runs | First periodic checkpoint of 4 GB, ext4, one run, with the next row | 2.86 s | Under 0.1 s |
| A checksum stands in for BLAKE3 on known chunks | `BenchmarkCapture/touched`, 4 cores, three runs | 9.4 to 9.9 GB/s | 14.5 to 16.3 GB/s |
| That, 32 workers instead of 16, and rounds by time | Move of one file of 20 GB, ext4, one run | 2.14 s | 0.65 s |

One core reads and checks 2.8 GB/s with BLAKE3, 3.0 with GMAC, 8.6 to 11 with XXH3, and 6.0 with XXH3 and a CRC. XXH3 alone was rejected: a pair of changes
that cancel in one lane, such as a transfer between two counters, collides with a probability near 2^-32, and a collision would be silent.

Reflink snapshots were not built. They would end the pause after a clone, and a comparison of extents would avoid the read, which matters once a changed file
exceeds the page cache. But ext4 has none, and the passes above work on every file system.

The move of 20 GB took 72.5 s, and 84.3 s in 0.1.0, for 16 s of wire time. Both cells shared one disk, which wrote 60 GB and read 40 GB back.
