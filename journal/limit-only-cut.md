# Committing only the limit would not keep the promises any longer

**Problem.** A cut of 35% on 6,400 cells commits in 1.5 to 2.0 s, against a target of 1 s, and took 17 s on [64,000 cells](scale-100x.md). [A prototype](prepared-cut.md) that commits only the limit took 0.37 s. We set out to finish it.

## Why we did not

Three requirements each cost one record for every job that a cut slows, whatever the log holds.

1. `silent_slowdown` (P1) gives a slowed job a new decision within 5 s. The trim slows it when the limit commits, so the 190,000 records are due 5.4 s after the cut. Today P2 has them due after 5 s, and they cost less.
   A shard that breaks P2 today would break P1 instead, at about the same size.
2. A watcher keeps a task's last revision. Unless it gets the trimmed tasks with the limit, it holds reservations above that limit, which `overcommitted_state` reports. A trim of every cell took longer than the whole serial part of today's cut.
3. `reserved_over_limit` counts from the arrival at a watcher, so the bound of P2 would still be that of the records.

| Variant | What it would gain | Verdict |
| --- | --- | --- |
| The limit and a marker; reads and watches trim (f2fb0bed) | 0.4 s of P1's time | Needs a trim in every read, watch, schedule and backup, and revisions that no transaction has |
| The limit is stored as pending, and binds from the cell's shedding on, or from the first access | The publisher's answer in 0.4 s | Simple and safe, but the ledger and its watchers are no sooner within the limit. It improves only the figure |
| The trimmed task also has a derived decision, and is stored later | No deadline for the records | Watches are served from the log, without the state, so a replica must still build each record in time. A job loses its window, and gets two decisions |
| Shed the largest jobs first | About 1.7 times fewer records, estimated from the load's powers | Always takes the same jobs, and large ones already finish least |

None was built beyond the prototype. So a cut's cost still grows with the jobs that it slows, and a shard has a size. We made the records cheaper instead, and looked for what else had taken the 17 s.

## Where a cut's time goes

Real processes on 32 cores: 6,400 cells, 386,000 jobs without state and 34,000 waiting, alternately, with timers in the leader's loop. Each run is one first cut.

| | Before | With reused storage; batches of 64, 128 and 256 cells |
| --- | --- | --- |
| The publisher's last answer, s | 2.03, 1.56, not recorded | 1.52, 1.78, 1.24 |
| The loop, from the first publication to the last commit, s | 1.95, 1.54, 1.77 | 1.48, 1.70, 1.20 |
| Of that, commits | 0.81, 0.80, 0.90 | 0.77, 0.98, 0.72 |
| Of that, waiting for the plans of a batch | 0.80, 0.51, 0.65 | 0.53, 0.50, 0.35 |
| The leader allocates, GB | 1.71, 1.76, 1.75 | 1.37, 1.40, 1.56 |
| The host withheld, CPU-s in the run's 70 s | 76, 4, 168 | 46, 52, 151 |

Every cut also contained a garbage collection. **The target of 1 s is missed.** The commits alone take 0.72 s, or 3.8 µs a record, against 2.6 µs on one core without other work. Their profile is flat: no function has a tenth.
Planning a batch while the previous one commits would reach about 0.9 s. It needs a snapshot of the task table, the margins and the neighbors' storage, which those commits change.

## Each change

| Change | Before | After |
| --- | --- | --- |
| Tasks that a plan only reads reuse their storage. `BenchmarkStepOfARamp`: the leader's MB; its loop, ms | 88; 46, 43, 42 | 34; 40, 39, 36 |
| A batch takes a quarter of the queue, up to 256 cells. The leader alone, 3,200 cells, 32 cores: the first cut, ms | 743, 663, 698 | 550, 561, and 769 on a host that withheld 21 CPU-s |
| Rejected: preparing the timeline of a cut with fewer than 4 tasks. A step's loop; its workers, ms | 38, 35; 104, 92 | 33, 31; 118, 115 |

The larger batch costs about 35 MB of buffers on a replica that has led such a cut, and a request can wait 30 ms for it instead of 10. Queues of up to 256 cells are planned as before.

## The publisher

The simulator had at most 64 requests of 128 cells in flight, which is an eighth of 64,000 cells. A request has 8 platforms, so it waits for the slowest of 8 shards. While one shard stalls, its requests take every slot, and no other shard gets a limit.
The stalls of 16 shards so add up, which fits servers that were half idle in a cut of 17 s. With this and all other changes since, [it took 6.6 s](scale-100x.md#the-second-run). Real platforms each have their own publisher.

The simulator can now have every cell in flight four times (`TestUnansweredPublicationsDelayNoOtherCell`), and it omits repeated forecasts on every route, as the example adapter does. A server converts such a forecast once.

## Submissions in a ramp

Submissions had up to a third of the loop in the first second of a cut. When a ramp's steps overlap, the queue of publications never empties, so the whole ramp counted as one cut, and submissions got 1 ms of each turn.
They now keep their third until a publication has waited for 1.5 s (`TestSubmissionsShareTheLoopThroughoutARampWhoseStepsOverlap`). The shard then skips steps instead. A flood can delay a cut by 0.5 s, where it was 0.33.

With 1,600 cells and all processes on two cores of an overloaded host, two phases of a ramp decided 66 and 198 of 2,500 requests a second before, and 877 and 679 after. Those are single runs, and both had late publications.
