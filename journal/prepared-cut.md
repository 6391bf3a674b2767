# A cut is prepared on all cores, and still revises each job

**Problem.** A cut of 35% on 6,400 cells with 384,000 jobs committed in 3.0 to 3.7 s, against a target of 1 s. Its 190,000 records took 10 µs each on the leader's loop, and
twice that with state, because a postponed job lengthens its storage on three timelines. A follower, on which watches depend, took longer still, since it also decodes both records.

## The two designs

| Design | Where |
| --- | --- |
| Commit the limit with the revised jobs, and prepare as much as possible on other cores (chosen) | `ledger.PreparedChange` |
| Commit only the limit and a marker. Every replica derives the trimmed reservations from the stored ranks, and the re-decisions follow in batches | f2fb0bed, with `UMBRA_TRIM_CUTS=1`; removed by a48afc6f |

The second is a prototype. It has the marker, the trim and the batches, but no read, watch or schedule applies the trim, and a new leader does not resume the batches.

`BenchmarkCutOfLongJobs` at 1,600 cells makes 47,700 records. The variants ran at the same time, three times, on seven cores of a busy host. The last two columns are 04bcb275 with the prototype applied.

| CPU seconds, without state; with state | Before | Chosen | Only the limit |
| --- | --- | --- | --- |
| The leader's loop, until the limits commit | 0.42 to 0.50; 0.83 to 0.99 | 0.18 to 0.20; 0.19 to 0.22 | 0.03 to 0.04; the same |
| Its workers | 0.85 to 0.94; 1.14 to 1.26 | 0.68 to 0.85; 0.89 to 1.01 | 0.02 to 0.03; 0.02 |
| A follower's loop | 0.59 to 0.77; 1.03 to 1.28 | 0.17 to 0.24; 0.18 to 0.21 | 0.02 to 0.03; 0.03 to 0.04 |
| One trim of every cell, as a watch of the fleet would need | | | 0.23 to 0.31; 0.21 to 0.27 |
| The leader's loop, for the later re-decisions | | | 0.21 to 0.25; 0.31 to 0.36 |

The independent load program of [the earlier runs](scale-10x.md) then drove real processes on 32 idle cores, alternately with 560e578f. We gave its agents fixed metrics ports, because two runs had failed to start, one of them provably on a port in use.

| 6,400 cells, without state | 560e578f | Chosen | Only the limit, one run |
| --- | --- | --- | --- |
| The cut commits, s | 3.66, 3.12, 3.04 | 2.23, 1.83, 2.52 | 0.37 |
| Longest overcommitment of stored reservations that the probe saw, s | 1.2, 2.0, 2.3 | 1.5, 1.2, 1.5 | 1.8 |
| Decision p99 at 23 requests/s, ms | 247, 130, 125 | 234, 115, 301 | 200 |
| The host withheld, CPU-s in the whole run | 10, 5, 8 | 32, 4, 70 | Within the first 32 |

The middle column's runs were half as long again, since they had further benchmarks. At 640 cells the cut took 0.22 to 0.24 s, which meets its target.
An earlier allocation ran f2fb0bed: 2.01 and 1.70 s in one run, and 3.7 s in one with state, in which the host withheld 38 CPU-s. Its ramp had an overcommitment of 1.2 s.

**Only the second design meets 1 s.** We did not adopt it. It only renames the moment at which the cut counts as committed: the jobs' records follow no sooner, and cost more.
Until they do, each read, watch and schedule must compute a trim that takes longer than the first design's whole serial part, and a watch must show records that no transaction has.
Agents already enforce the limit by the same ranks. It looked like the way to a cut whose cost does not grow with the jobs, but [P1 and watches need the same records](limit-only-cut.md).

## What the first design changed

`PrepareCut` and a follower's decoding also compute the cell's next timeline and job samples, and the storage changes of the replicas. `Apply` runs every check as before, and swaps those in.
The planner may still edit the transaction, so `Apply` compares a hash of each record's fields and two change counts, and otherwise computes them again itself.
A replica's timeline only queues its storage changes, and merges them when it is next read. Without that, each cut would outdate its neighbors' preparation.

| Change; 1,600 cells with state, single runs on an overloaded host | Leader's loop, s | Follower's loop, s |
| --- | --- | --- |
| Before | 0.96, 1.08 | 1.20, 1.35 |
| Boundaries summed in a hash table instead of sorted, queued storage, and more pending changes of the supply | 0.81 | 0.97 |
| And the preparation, with a prefetch of its records | 0.45 | 0.39 |

These have no figure of their own: no merge in the budget check or in ranking, a prefetchable table of exit batches, a plan's shortcut for jobs that are suspended from now on, and turns for reports only every 50 ms.
We expected the last to save 0.3 s in the cluster, and the runs do not show that. We had also expected serial tuning alone to halve the loop's time. The profile was flat, and mostly cache misses.

## The roofline

In the run of 2.01 s, the loop spent 0.92 s on commits, which is 4.8 µs a record, and 0.3 s on planning before it waited for the workers. The end of a cut, which has only limits, takes 0.25 to 0.31 s.
Over two fifths of a commit is the planner's indexes, which share their totals among cells, and a fifth is fetching the records from other cores.
So this design cannot go much below 1.3 s on one shard of that size. 100x was not run again.
