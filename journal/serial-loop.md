# The serial loop, third round

**Problem.** The leader's loop took 15 to 16 µs for a task's decision and exit, and 100,000 tasks a second leave 10.
Two rounds of tuning had left a flat profile ([shard-speed.md](shard-speed.md)).

All figures are from Zen 5 guests on busy hosts, where one binary's time varies by 10% between minutes. Each pair below
ran at the same time or back to back, and the rows do not chain. `BenchmarkCore` has 10% pinned tasks.

## What bounds it

We expected cache misses to be nearly all of it. But with jobs of 3 ms, 1,024 cells and 10 tenants, where little is cold,
`BenchmarkCore` still took 6.4 to 6.8 µs against about 10. More than half is instructions and the zeroing of 2.8 KB of
new records a task. By the prefetching functions' times and a count of their lines, a prefetched line costs 14 to 27 ns. So work
moves to another goroutine with a gain only if the loop never reads its result.

## Kept

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Agents' updates built by a worker; commands flattened by the caller; an intrusive fair queue | `BenchmarkCore`, leader, µs | 12.6 | 10.0 |
| The same | A server's loop at 50,000 a second, µs | 16.6 | 14.4 |
| Arenas for the records of submissions and exits; no rank or visit after a small exit; strings that share the encoding. This includes the planner's pacing of visits. | `BenchmarkCore`, leader, µs | 13.3, 13.5 | 11.2, 11.3 |
| Of that, the shared strings alone | The same | 11.3, 11.7 | 11.2, 11.3 |
| Hash tables at most half full, with slots of 32 bytes; removals from a cell's task set collected; fewer lines prefetched | The same | 11.3, 11.7 | 11.0, 11.1 |
| The group's clock read without its mutex | Share of the loop's wall time spent on that mutex, in execution traces | 6.6% | 2.0% |
| Batches decoded into arenas; recently finished tasks held encoded | `BenchmarkCore`, follower, µs | 10.0, 10.4 | 8.1, 8.3 |

In all, with the planner's changes between them, three simultaneous runs of each commit gave the leader 13.4, 13.6 and
13.8 µs at `f248feb`, and 9.9, 10.1 and 10.3 at `28af3c5`. A follower went from 9.0–9.1 to 7.7–7.9. The later benchmark
prepares its commands outside the timed part, as a server now does. The aim was 7 µs, and it was missed.

No CPU profile showed the mutex. The shared strings cost 21,000 generated lines for about 2%.

An arena block lives as long as any record in it. A ledger of up to 65,536 tasks keeps its records decoded, so it gets none from arenas.

## The tail

At 80% utilization, a stall takes four times its length to make up. Each garbage collection is such a stall: for 25 to 50 ms the
loop runs at half speed, and a third of its time is write barriers.

- **Order of arrival.** Rotation among tenants left the whole backlog to the busiest one, which has 12% of the requests and so sets the
  p99. The queue now rotates only after a wait of 30 ms or at 4,096 commands. This change has no figure of its own.
- **Reports yield.** Exits are two fifths of the work, and no client waits for one. They now wait up to 100 ms behind a backlog of
  tenants' commands. Under a lasting flood every report pays that, and the finish margins grow with it.

One run of 60 s at 90,000 a second switched the second rule every 4 s:

| Submissions that waited in the queue | Over 10 ms | Over 25 ms | Over 50 ms |
| --- | --- | --- | --- |
| Reports first | 23% | 10.9% | 4.9% |
| Reports yield | 7.4% | 5.4% | 3.2% |

Two later runs of 60 s at 75,000 a second had a p99 of 235 and 972 ms, while other work used the same machine and disk, and in
the first the host took up to 13% of the CPU time. Neither rule helps when the loop is slow for seconds.

## Tried and removed

| Change | Result |
| --- | --- |
| Decoding the exiting tasks on another goroutine during the tenants' turn | 9.1 and 9.2 µs before, 9.2 and 9.4 after. In a server that stage went from 0.95 to 0.90 µs: the loop still decoded over half of the tasks itself, and read the others from another core's cache. |
| One index of cell names for the ledger and the planner | 9.0 and 9.1 µs before, 9.1 and 9.2 after |
| Locking the loop to a thread, again | No gain visible in one pair of runs |
| Profile-guided optimization, again, trained on the benchmark itself | 9.1 to 8.7 µs. Not worth compiling every dependency twice. |

Compact exit records were rejected on paper. Watchers and the store need the whole final record, and every index would need a second
way to release a task.

## Roofline by stage

A leader of three at 80,000 a second, in µs a task.

| Stage | µs | Largest parts |
| --- | --- | --- |
| Deciding | 2.2 | The search and ranking 0.7; building the records 0.5 |
| Applying the decision | 1.4 | Invariants 0.4; the planner's indexes 0.4; the timeline 0.3 |
| Reading and decoding the task that exits | 0.9 | |
| The exit and applying it | 1.6 | The planner's indexes 0.35; the task table 0.2; invariants 0.2 |
| Prefetching commands and indexes | 1.3 | |
| Ticks | 0.8 | Mostly the waiters of overloaded platforms |
| Queues, finished tasks, commits, waking the workers | 1.5 | |
| **Sum** | **9.8** | A follower takes 7.4 to 8.2. |

No function by itself has over 5%. A further third would take deciding for disjoint cells in parallel, which is what shards do.
