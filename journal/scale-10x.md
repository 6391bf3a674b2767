# 6,400 cells with jobs of hours on one shard

**Problem.** With 384,000 jobs of hours and 500,000 waiting tasks, a cut of 35% on every cell took more than the 5 s of P2.
The targets were 1 s for that cut, and a p99 of 50 ms for 4,000 submissions a second through a ramp.

**Method.** An independent load program drove real processes on 32 idle cores: three servers, and 40 agent processes with a session for each cell.
The jobs had no state, and the cut, its end and a ramp over 90 s had no forecast. Each column has three runs, which alternated with runs of a41727b4.
In one run of the second column an agent process was missing; on another host, the load program caused that by giving it a port that was in use.
The third column has two runs. In another, on a contended host, not all cells became ready, and its logs were not kept.
The promise checker did not see these runs. A probe read one platform's cells four times a second.

| | a41727b4 | Concurrent planning, and [one shedding for a ramp](ramp-of-long-jobs.md) | And the changes to the loop's turns |
| --- | --- | --- | --- |
| The cut commits, s | 5.4, 5.6, 6.6 | 3.2, 3.3, 3.4 | 2.9, 3.4 |
| Re-decisions in the next 9 s, in thousands | 402, 420, 428 | 320, 325, 326 | 214, 216, for 147 shed jobs |
| Longest overcommitment in the ramp's first 25 s, s | Not run | 0.8, 1.2, 1.3 | 1.2, 1.5 |
| Decision p99 in the worse of two periods of 9 s of that ramp, ms | Not run | 562, 611, 642 | 83, 100 |
| Decision p99 without a ramp, ms | 20, 20, 33 | 21, 23, 25 | |
| A filtered page among 900,000 tasks, ms | 535 to over 2,000 | 29 to 50 | 31 to 82 |
| `/metrics`; the page's summary, ms | 1,466 to over 2,000; 1,464 to 1,787 | 143 to 162; 332 to 373 | 130 to 182; 259 to 375 |
| All cells have sessions after the leader's crash, s | Not run | 5.4, 5.5, 6.1 | |

An earlier 30.7 s for the cut came from a host with three times as many busy threads as cores, and 10.8 s for a41727b4 from ten shared ones. There was no regression.

## The loop's turns

The profiles of the second column showed two faults. Their fixes were measured only together.

- Each step of the ramp took the loop 0.4 s. Meanwhile submissions got 1 ms for every 16 to 40 ms of limits, although they need a quarter of the loop.
  They now get up to a third, but only in the first second of a cut, so a flood delays P2 by at most a third of a second.
- A cell suspends its jobs at once, and each then reports that it lags. The leader extended those profiles against the old limit, which took 1 s of the cut and a decision each.
  Such reports now wait for the cut, and a postponed profile has padding for that lag. We expected that to shorten the cut by a second. It saved a third of the decisions, and no time that these runs can show.

`umbra bench --long-jobs --eclipse --platforms 400 --rate 4000 --duration 20s` has ramps of 4 s on a twentieth of the fleet at a time. Its p99 was 102, 254 and 316 ms, and its slowest
publication 1.1 to 1.4 s. It reported 3 or 4 violations in each run, without their text being kept. On 640 cells it reported two kinds, which were both faults of the check: the benchmark
recorded each cell's first limits without their forecast, and `silent_slowdown` took a speed-up that omits the new padding for lost work. The planner no longer commits a speed-up whose only gain is that padding.
Three more runs on 6,400 cells then had no violation among 36,000 checked tasks each, and publications of at most 1.3 to 1.6 s. Their p99 was 151, 536 and 568 ms, and we do not know why two were worse.
They had 1, 3 and 0 findings of `anomaly/stuck_task`, whose text was not kept.

Two of three runs on 320 cells reproduced that finding. Each named a task that was accepted 6 to 14 ms before the history's first job event: the load had begun before the simulator added the observer,
so the job's start was not recorded. A run now waits for the simulator's first response. Eight runs on 320 cells then had no finding. We did not repeat the runs on 6,400 cells.

## Short jobs

`umbra bench --eclipse --duration 12s` ran alternately in the same series. Goodput is still [lower](speed-after-lifecycle.md), by 0.014 on average. That entry has the causes, and later runs with a worse p99.

| | a41727b4 | With all changes above |
| --- | --- | --- |
| Decision p99, ms | 88, 22, 27 | 47, 25, 28 |
| Goodput | 0.949, 0.945, 0.966 | 0.932, 0.938, 0.949 |

In a later series, the first 22 s of `wave` with two crashes of the leader had longest gaps in the answers of 21, 20 and 20 ms, against 42, 16 and 21 ms.
With one crash during `umbra bench --platforms 40 --cells-per-process 16 --rate 400 --duration 4s`, the release candidate had 27, 39 and 34 ms, against 28, 39 and 22.

## Ten minutes with faults

The target was 30 minutes, and the idle machine was available for ten after the fill. This is one run of the independent load program, without the promise checker. It repeated a cycle of 50 s:
23 requests/s, a cut of 35% on every cell, its end, and the leader's crash and restart. That made 11 cuts and 10 crashes. It also lost 160 cells for good, and twice offered 4,000 requests/s for 9 s.

| Minutes after the fill | 1 | 3 | 5 | 7 | 9 | Levels off |
| --- | --- | --- | --- | --- | --- | --- |
| Live tasks, in thousands | 920 | 919 | 918 | 953 | 952 | |
| The largest live heap of a server, MB | 1,436 | 1,444 | 1,510 | 1,477 | 1,556 | Nearly: 5% more for each task |
| The largest resident memory of a server, GB | 4.2 | 5.6 | 4.8 | 5.9 | 5.4 | Yes |
| The largest store, without the log, MB | 442 | 570 | 887 | 814 | 815 | Yes, from minute 5 |
| Decision p99 between the faults, ms | 5 | 5 | 10 | 13 | 9 | Between 5 and 13 |
| Started jobs, in thousands | 405 | 428 | 440 | 469 | 473 | **No** |
| Reservation segments, in thousands | 694 | 799 | 889 | 994 | 1,109 | **No**; 1,311 a minute later |
| The agents' memory together, GB | 4.6 | 5.1 | 5.4 | 5.8 | 6.2 | **No** |

The cycles start more jobs than end, so more and more of them are suspended. The segments grow with them, and the agents' memory may too. We do not know where that stops.
A cut of the whole fleet each minute is far more than orbits cause, but this run does not show that a shard levels off under it.

The p99 at 4,000 requests/s was 14 ms at the start and 15 ms in minute 7. At 23 requests/s it was 112 to 208 ms in a cut and 50 to 118 ms in a crash, without a trend.
No process crashed by itself, no publication took over 5 s, and the meters showed a cell above its limit for at most 0.21 s of a cut. The probe saw overcommitments of up to 2.2 s.
Our summary of the run omitted each cut's commit time by mistake, so the table at the top remains the last measurement of that.

## Whether repeated cuts level off

`BenchmarkRepeatedCuts` cuts 64 cells by 35% for 20 s of each 50 s, for eight simulated hours, with a constant number of live tasks. A first version of it suggested that both figures level off by themselves,
at 5,600 jobs and 63,000 segments. The final one, on a later planner, showed that the segments did not. Each postponed job filled the gaps between other profiles exactly, and left shorter ones: runs of 3 s, hours ahead.

| After 2, 4, 6 and 8 hours | Started jobs | Segments, in thousands |
| --- | --- | --- |
| No cuts | 4,713, 4,502, 4,423, 4,479 | 10, 11, 10, 11 |
| Cuts, with exact profiles | 6,217, 6,374, 6,538, 6,477 | 63, 97, 125, 147 |
| Cuts, with a resolution (chosen) | 6,512, 6,649, 6,751, 6,733 | 33, 34, 36, 36 |

On a timeline of over 192 steps, a job of ten minutes or more now takes more power only if that lasts for 1/32 of its duration, or for a quarter of its distance if that is less. A job that would lose its profile still gets an exact one.
That costs 4% more started jobs, and 0.0006 of the reserved share over four hours. Without cuts a cell has about 100 steps.

| Option, after 4 hours | Started jobs | Segments, in thousands | Reserved share |
| --- | --- | --- | --- |
| Exact | 6,359 | 97 | 0.9039 |
| 1/128 and 1/8 on every timeline (2ae24825) | 6,491 | 45 | 0.9035 |
| 1/32 and 1/4, from 192 steps; from 128 | 6,649; 6,550 | 34; 32 | 0.9033; 0.9034 |
| 1/8 and 1/2, from 192 steps; from 256 | 6,800; 6,710 | 26; 36 | 0.9034; 0.9019 |

We first rejected the second row, which cost 0.004 of the share in the first benchmark. In seven minutes of real cuts and crashes on 160 cells, before the resolution, an agent process's goroutines stayed at 830.
Its heap goal rose from 104 MB to about 140 in the first two minutes, and then to between 141 and 161, while its segments tripled. So its memory seems to follow its jobs, but we took no heap profile, and did not repeat the run at 10x.

## Sessions after a crash

A profile of a new leader had 1.0 ms for each handshake and 0.5 ms for each cell's digests, for which it decoded 60 tasks and copied them by reflection. It now hashes the stored encodings, and decodes only what the cell lacks.
The agents spread their return over 0.6 s instead of 4.8, since the gateway already paces handshakes by its own load. The two changes were measured only together, alternately with 560e578f.

| 6,400 cells | 560e578f | Now |
| --- | --- | --- |
| All have sessions, on 32 idle cores, s | 5.37, 5.35, 5.28 | 1.86, 2.02, and 3.27 on a host that withheld CPU time |
| CPU-s of the two other servers meanwhile | 37, 35, 30 | 14, 17, 28 |
| Cells that became unreachable | 2,509, 2,473, 2,398 | None |
| With everything on 7 busy cores and 100,000 jobs: seconds; decision p99, ms | 6.6, 9.6; 797, 890 | 5.7, 6.2; 242, 2,474 |

The target of 1 s is missed. Most of what remains is handshakes: half of the agents reach a follower first, and each side verifies the other's certificate twice. Standby connections would remove them, and triple the connections.

## Two designs of the cut

This section and the next describe 0.3.0. [Both designs have since been built and compared](prepared-cut.md).

| Design | Result |
| --- | --- |
| Plan the cells concurrently, and commit their tasks in order (chosen) | The serial part takes 1.25 s in `BenchmarkCutOfLongJobs`, and 1.7 to 2.0 s in the cluster: about 10 µs for each of 190,000 records. Half is `Apply`, and half the planner's indexes. |
| Commit only the limit, and let every replica trim reservations by rank | Not built. The end of the cut commits only limits, and took 0.26 to 0.32 s, so this design could meet the target. Every read, watch and schedule would have to apply the trim, and the same 190,000 records would follow within 5 s. |
| Shed only the near future, and plan the rest later | Not built. A job needs a record either way, so it would add a second one, and save only concurrent work. |

The first design misses 1 s on one shard, and keeps P2. The manual therefore states 300,000 jobs for a shard, and an alert follows that.

## Each target

The figures at 1x are from three runs of the independent load program at 67488664, with all processes on 3 cores of a busy host, and their data in memory.

| Target | Figure | Bottleneck and roofline of a miss |
| --- | --- | --- |
| A cut commits in 0.25 s at 1x | **Missed** on 3 cores of a busy host: 0.59, 0.72 and 1.23 s. Not run on an idle one | The same serial commit: 19,000 records take 0.19 s |
| In 1 s at 10x | **Missed:** 2.9 to 3.4 s | One record for each shed job, on one loop: 190,000 take 1.7 to 2.0 s. Limits alone take 0.3 s. Only the second design, or three shards, removes that |
| Overcommitment of 1 s in a ramp | Met at 1x: 0.57 to 0.60 s in three ramps of 90 s after a cut. **Missed** at 10x: 1.2 to 1.5 s | Each step of the ramp takes the loop 0.4 s, and it has 39% of the loop, so a step needs 1 s |
| 2 re-decisions for each shed job | Met: at 1x a cut makes 20,100 to 21,100 and suspends 15,000 jobs, and a ramp makes 23,000 for 17,400. At 10x a cut makes at most 1.5 for each | |
| A p99 of 50 ms in a ramp at 10x | **Missed:** 83 to 100 ms, and 151 to 568 with ramps of 4 s. 14 to 25 without a ramp | The loop is always busy: 39% limits, 29% the planner's own work, 21% submissions. The floor is the p99 without a ramp |
| Sessions 1 s after a crash at 10x | **Missed:** 5.3 to 5.6 s in ten crashes | The agents spread 6,400 sessions over 4.8 s. The two other servers use 28 to 39 CPU-s meanwhile, which is 1.8 to 2.4 s of two servers of 8 cores, so 1 s needs cheaper sessions first. We kept the pacing, which protects the election |
| A filtered page in 50 ms | Met in the store [among 6 million tasks](list-indexes.md), with 20 ms. Through the API among 920,000, eight filters took 2 to 12 ms and a large tenant's running tasks 46 to 52 ms. **Missed** for one cell's running tasks: 1.2 to 1.6 s for all their pages | No index has the cell, so that list reads all 400,000 started jobs, at 3 to 4 µs each. With an index it would read 60 |
| `/metrics` in 50 ms | Met between faults: 31 and 47 ms. **Missed** in earlier runs, with 130 to 182, and just after the fill, with 291 | Seven or more pages of cells, one after another, each of which waits for the loop. The floor is the 31 ms of an idle loop |
| The summary in 50 ms | **Missed:** 81 and 87 ms between faults; 259 to 375 in earlier runs, and 655 just after the fill | The same pages, and then 40 to 50 ms more, presumably to sort, encode and compress 770 kB. Viewers share a summary for at least a second |
| 100x | **Missed** | [Its own entry](scale-100x.md): a cut takes 17 s and breaks P2 |
| Keep: a goodput of 0.95 in `wave` | Not run here; [the manual](../docs/performance.md) has it | |
| Keep: 20,000 decisions/s at a p99 of 50 ms | **Met in only 3 of 12 runs**, against 7 of 12 for a41727b4 | [The loop is 90% busy](speed-after-lifecycle.md#the-loop-has-less-spare-time), and ends near 22,000 a second |
| Keep: a gap of 40 ms | Met: 27 to 39 ms | |
| Keep: an evacuation in 1.3 times the wire time | Not run here; the manual has it | |

Just after the fill, the nine filters took 49 to 132 ms, and that of one cell 4.7 s.

## What else remains

- **Disk writes.** At 640 cells, Linux charges a replica 2.2 MB/s for 93 kB/s of log in about 105 syncs a second. Most of that is the page cache's accounting: a synced write of 900 bytes is charged
  5 kB in a file that was filled in pages, and 94 kB in one that was filled in writes of 1 MiB. The log fills in 64 KiB. We did not measure the device, and changed nothing.
- **Not run:** jobs with state at this size, and more than ten minutes with faults.
