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

Three later pairs of runs, from a machine of 8 cores to one of 8 and three of 4, took 13.1, 10.5 and 8.5 s against 15.4, 14.7 and 15.3 s in 0.1.0. Plain TCP took 8.0 s with 32 connections that
draw from one queue, and on the same machines earlier 16 to 19 s with 16 connections and equal shares. So the target of 1.1 times is met against the second, and against the first in one run of three.
A trace showed the source's cores idle for the last 2.5 s, while the slowest receiver got its jobs. A job goes to one cell, and the planner does not know which paths are slow.

In the first table, the load differed too much between those runs to give the order's own gain.

The scaled warning on real processes is 2 s long, and has not shown this gain. At a load near 120 it saved 5% to 25% of the jobs, and at 200 both builds saved
3% to 18%. Its first timeline did show a fault: scaled states count as small, so all of a cell's jobs had the same two partners, which could not run them.
Jobs that take recovery points now get partners of their own.

The one-cell chain broke an assumption: replicas were not added during a move, since its chain sufficed. The simulation found a job that exited during such a move
and could never commit its result.

## The warning on real processes

On whole platforms with time divided by 100, the first runs saved 30% to 67% of the jobs, and the failing cell used 53% to 83% of its link. Their timelines showed two faults.

- A backplane knows no priorities. A move to another platform got one share among that platform's periodic copies. The evaluator had assumed priorities there, and so had shown 96% to 100%.
- In a full fleet, few partners had the power to start their jobs, which were then sent whole to other cells.

The corrected evaluator, with six warnings on 32 cells, on two seeds:

| The receiver's platform yields | A job may wait on its partner | Jobs that lose nothing | Link use of a cell that does not empty |
| --- | --- | --- | --- |
| No | No | 0.79, 0.84 | 0.95, 0.85 |
| Yes | No | 0.79, 0.88 | 1.00 |
| No | Yes | 0.95, 0.96 | 0.63, 0.47 |
| **Yes** | **Yes** | 1.00, 1.00 | Every cell empties |
| Yes | For half as long | 0.97, 0.98 | 1.00 |

The wait costs no goodput that these runs can show, since other jobs use the power. Saving to the partner and deferring the job was not built: its restore elsewhere would cross the same backplane.

On real processes the cell sends at 96% to 99% of the link for most of an evacuation. The mean is lower, because of two times that do not scale. The periodic copies drain for 0.2 s at the start,
and a receiver on which a job has just started takes nothing until its heat has decayed, for up to 1.2 s of the 7 to 12 s. At true sizes both are a fiftieth of that.
So on seeds 301 to 303 every job was saved, but the mean use of the link was 0.89, 0.90 and 0.94, of which the first misses 90%. The evaluator gives 0.98 at true sizes.

## Pauses

A pause is the time to read each changed file, plus the time to write and send its new chunks.

| Change | Case | Without | With |
| --- | --- | --- | --- |
| New chunks are stored while the job runs | First periodic checkpoint of 4 GB, ext4, one run, with the next row | 2.86 s | Under 0.1 s |
| A checksum stands in for BLAKE3 on known chunks | `BenchmarkCapture/touched`, 4 cores, three runs | 9.4 to 9.9 GB/s | 14.5 to 16.3 GB/s |
| That, 32 workers instead of 16, and rounds by time | Move of one file of 20 GB, ext4, one run | 2.14 s | 0.65 s |

One core reads and checks 2.8 GB/s with BLAKE3, 3.0 with GMAC, 8.6 to 11 with XXH3, and 6.0 with XXH3 and a CRC. XXH3 alone was rejected: a pair of changes
that cancel in one lane, such as a transfer between two counters, collides with a probability near 2^-32, and a collision would be silent.

### Reflink snapshots

A clone could end the pause of a checkpoint before the file is read. We timed `FICLONE` on a file of 4 GiB, on XFS over a loop device with direct I/O, in two runs. Each row follows
the previous one, and the last clone is kept, as it would be to compare extents. Eight threads read the cached file in 0.4 to 1.0 s, which is what a pause costs without clones.

| Rewritten since the last clone | Extents | Clone, s | The job's writes and sync, s | The same without a clone |
| --- | --- | --- | --- | --- |
| 1% in blocks of 64 KiB, synced | 1,300 | 0.03 | 0.10 | 0.03 |
| 1% more, not synced | 2,500 | 0.14 to 0.16 | | |
| 10%, twice, synced | 22,000 | 0.45 to 0.48 | 1.1 | |
| 1% in pages of 4 KiB, synced | 42,000 | 1.0 to 1.1 | 1.8 | 0.25 to 0.27 |
| 1% more, not synced | 61,000 | 3.3 | | |

They are not used. A clone takes 23 µs an extent, and each checkpoint adds extents, so it loses to the read after a few checkpoints of a database. The job's writes take three to seven times as long.
And a clone has no cached pages, so reading it took 1.5 to 2.5 s, which a move would spend inside its pause.

Between two machines, 20 GB moved in 143 and 148 s, at the rate of their network, with pauses of 1.2 and 1.3 s. Their disks could not hold both the job's directory and its copy, so the directory
was in tmpfs. On one machine the move took 72.5 s, and 84.3 s in 0.1.0, for 16 s of wire time. Both cells shared one disk, which wrote 60 GB and read 40 GB back.
