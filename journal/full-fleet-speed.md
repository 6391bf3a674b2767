# Decisions a second on a full fleet

## Roofline

A task on a full fleet is two to four transactions: its first decision, its start or rejection, its exit, and the changes of its profile. Nearly all of the planner's
time is cache misses, in a flat profile: no function has 5% by itself.

**40 µs a task is missed.** On the fastest of three machines the evaluator's planner took 99 µs in the wave and 184 in the stampede. `Commit` alone took 20 and 22 µs of that: 3.5 and 3.9 transactions
of 5.7 µs, with caches that the simulated agents have emptied. Preemption took 37% and 57%, since an idle planner trades time for goodput. Without any preemption, 62 and 78 µs would remain.
The rest would have to fit in 20 µs: about 18 probes, 9 offers, 3 visits and 2 estimates a task, each of several cache misses.

**52,000 a second at a p99 of 50 ms is missed**, though 40,000 holds. With three shards each server used 4.1 cores and the load 1.2, so 13.4 of 16, and the cores would saturate near 62,000 a second.
A leader's loop took about 40 µs a task, of which `Commit` was 15, and so was 70% busy. A mark, which slows it by half or more for 60 to 130 ms, then builds a queue.
Five shards relieve the loops, but took 14.7 cores, and had a p99 of 106 ms in one run.

## Where the tail came from

We logged, for each 100 ms of a loaded leader, the longest wait in each queue, the longest commit, and the loop's time for each class of work, beside the collector's trace.

| Cause | Evidence |
| --- | --- |
| Ticks took the requests' turn | In a backlog, requests had 1 ms of each 4 ms of the loop, and needed a third. |
| Collections | At 52,000 requests a second a server collected every 0.4 to 0.9 s, with one of its four cores. Every wait above 100 ms was near a mark of the leader. |
| The commit window | On an empty fleet it was full in most turns, while the loop idled for a third of the time. 512 commands and commits of 8 ms allow 64,000 a second. |
| A heap that grows quickly | Once collections were rare, the loop took the page faults of a heap that grew by 500 MB a second. |
| Arrays of unary calls | `generate overload` has 500 calls in one instant. The last one waits about 60 ms, of which the shard's queue and the commit are under half. |

Publications were 5% of the planner's time in the wave, and a fifth of them shed. So one that sheds still reads every task of its cell.

## Changes

The machines' speed varied by a fifth between runs, so counts and shares of a profile are the better evidence. "Flat" is the load of `umbra bench` as a scenario, in the evaluator.

| Change | Its own gain |
| --- | --- |
| A visit skips slowed tasks from a summary; a profile's supply changes merge; a flag replaces two reads of a cell's record | Wave: 246 to 189 µs a task |
| A search for present load tries 8 cells, not 32, in a long backlog | Wave: 189 to 169 µs, with goodput within 0.001 |
| Optional retries pause while a request has waited for 3 ms | They were a third of a saturated loop |
| A fill skips the size classes that lack heat, and checks padding and the shortest run before it reads a record; a supply applies its changes in batches | Flat: 76 to 54 µs. A fill had examined 156 waiters a task. Wave: 181 to 165 µs |
| No plan of preemption on a cell without spare work | Wave: 177 to 157 µs; stampede: 270 to 238. Goodput 0.952 and 0.944 before and after, on three seeds |
| Short ticks while requests wait | p99 of a saturated shard, two alternating runs: 249 and 469 ms before, 173 and 342 after |
| A follower keeps no decoded tasks | The CPU time of its mark: 380 to 420 ms before, 100 to 210 after |
| A busy planner takes the best of 8 windows for a small task | Flat: 57 to 49 µs, at the same goodput. It cost the stampede 0.003, so an idle planner still tries 32 |
| The visits are in a heap, and an exit replaces the visit at its grant's end; probes and tenants are prefetched; a cell with little free power reads no slowed task | The visits' B-tree was 4% of the flat profile. The others have no figure of their own |
| A fit skips full steps; a supply merges the changes of one time | `BenchmarkCore`: 4% of the leader's time |
| The commit window is four times as large unless one tenant floods | 45,000 a second on six cores: 39,000 decided before, all after |
| The heap's headroom rises slowly beyond 200% | The same load, four alternating runs, with `GOGC=200` standing in: p99 369 to 1,500 ms before, 93 to 167 after |

### The screen of preemption

In the wave a task caused 1.2 plans of preemption, and 92% of them failed; in the stampede 3.9, and 91%. We compared each plan's result with one ratio:
the work that the cell's limits allow by some time, less what its tasks cannot postpone beyond that time, over the work of the incoming task.

| Ratio | Under 1 | 1 to 1.5 | 1.5 to 3 | 3 to 5 | Over 5 |
| --- | --- | --- | --- | --- | --- |
| Plans that succeed for a task that is not large, in the wave | 0% | 2% | 15% | 39% | 54% |

A large task needs a ratio of only about 1.2, so the missing amount is a part of the cell and not of the task. The screen requires 8% of the limits.
14% cost 0.002 of goodput in both scenarios. It uses a summary of 48 bytes a reservation, which a cell has only while searches visit it.

## What failed

- **Huge pages for the evaluator** made its planner a seventh slower, probably by the same page faults.
- **Populating the heap ahead of its use** with `madvise` raised the p99 in all five pairs of runs.
- **No decoded tasks on the leader either** shortened no mark clearly, and visits then decoded what they read.
- **A hash index beside the B-tree of each list of waiters** cost more in removals than it saved in insertions.
- **Skipping a search that has just failed for another member of an array** saved 8% in the stampede, and lost 0.002 of goodput.
- **Two probes instead of eight for a retry**, of which 1% succeed, and **16 instead of 32 for a window** saved nothing that we could measure.
- **Touching an arena's block when it is allocated** changed nothing.

## What remains

- **An empty fleet costs more than in 0.1.0.** `BenchmarkCore` took about half as long again, on a busy machine. A timeline's step has 88 bytes for five resources, and a decoded task 936 instead of 728.
  75,000 a second hold on an idle machine, and collapsed in runs during which the host withheld CPU time. Separate steps for power and heat are the next thing to try.
- **The overload on 4 shards has not been timed on an idle host since dc9e8af**, which [corrected the shards' pressure](sharding.md#uneven-shards). Before it, one run had a p99 of 16 ms and a goodput of 0.885.
  On another seed, dc9e8af had 102 ms and 0.943. Its parent, run next on the same file, had 124 ms and 0.914, while the host withheld 18% of the CPU time.
- **The worst 10 s at 1,200 a second** had a p99 of 31, 81 and 110 ms with the servers, 1,600 agents and the load on 8 cores. We did not trace those runs. The larger overload had 26 ms on 32 cores.
- **A cut commits later than in 0.1.0**, which planned its cells concurrently.
- **0.1.0 also sustains `umbra bench` at 20,000 a second.** Its jobs are short and its backlog stays small, so only the long overload separates the two planners.
