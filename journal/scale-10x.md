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
They had 1, 3 and 0 findings of `anomaly/stuck_task`, which we have not examined.

## Short jobs

`umbra bench --eclipse --duration 12s` ran alternately in the same series. Goodput is still [lower](speed-after-lifecycle.md), by 0.014 on average, and the cause is not known.

| | a41727b4 | With all changes above |
| --- | --- | --- |
| Decision p99, ms | 88, 22, 27 | 47, 25, 28 |
| Goodput | 0.949, 0.945, 0.966 | 0.932, 0.938, 0.949 |

In a later series, the first 22 s of `wave` with two crashes of the leader had longest gaps in the answers of 21, 20 and 20 ms, against 42, 16 and 21 ms.

## Two designs of the cut

| Design | Result |
| --- | --- |
| Plan the cells concurrently, and commit their tasks in order (chosen) | The serial part takes 1.25 s in `BenchmarkCutOfLongJobs`, and 1.7 to 2.0 s in the cluster: about 10 µs for each of 190,000 records. Half is `Apply`, and half the planner's indexes. |
| Commit only the limit, and let every replica trim reservations by rank | Not built. The end of the cut commits only limits, and took 0.26 to 0.32 s, so this design could meet the target. Every read, watch and schedule would have to apply the trim, and the same 190,000 records would follow within 5 s. |
| Shed only the near future, and plan the rest later | Not built. A job needs a record either way, so it would add a second one, and save only concurrent work. |

The first design misses 1 s on one shard, and keeps P2. The manual therefore states 300,000 jobs for a shard, and an alert follows that.

## What remains

- **The cut** is bound by the serial commit of one record for each shed job. Only the second design, or three shards, removes that.
- **The p99 in a ramp** misses 50 ms. The loop is then always busy: 39% limits, 29% the planner's own work, 21% submissions.
- **`/metrics` and the summary** miss 50 ms. They read seven pages of cells, one after another; we did not profile them in the cluster.
- **Reconnection** is bound by the agents' own pacing: 6,400 sessions spread over 4.8 s. Meanwhile the servers used 36 to 46 CPU-s, so 1 s needs cheaper sessions first.
  Schedules are now read on all cores, which was not measured by itself.
- **Disk writes.** At 640 cells, Linux charges a replica 2.2 MB/s for 93 kB/s of log in about 105 syncs a second. Most of that is the page cache's accounting: a synced write of 900 bytes is charged
  5 kB in a file that was filled in pages, and 94 kB in one that was filled in writes of 1 MiB. The log fills in 64 KiB. We did not measure the device, and changed nothing.
- **Not run:** jobs with state at this size, 30 minutes with faults, and 64,000 cells. At the stated size those need 13 shards, and one shard's misses need no further machine to explain them.
