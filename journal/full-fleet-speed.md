# Decisions a second on a full fleet

## Roofline

A task on a full fleet is about three transactions: its first decision, its start or rejection, and its exit (2.2 to 3.9 in `scenario evaluate`). In a profile
of a saturated leader on an idle machine, `Commit` took 8 to 13 µs a task. So a loop that planned nothing would decide 75,000 to 125,000 a second. The loop took
31 to 46 µs a task, which is 22,000 to 32,000 a second. The rest is searches, in a flat profile of cache misses.

With three shards at 52,000 a second, each server used 4.2 cores and the load 1.1, so 13.6 of 16 in all. A fifth of a server's time was
the garbage collector. With 6 and 12 shards the same cores decided only 49,000 and 42,000 a second.

## Changes

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A visit skips slowed tasks from a summary; a profile's supply changes merge; a flag replaces two reads of a cell's record | Planner µs a task: wave, flat, overload; one run on a busy machine | 246, 100, 128 | 189, 86, 113 |
| A search for present load tries 8 cells, not 32, in a long backlog | The same; goodput within 0.001 | 189, 86, 113 | 169, 76, 100 |
| Optional retries pause while a request has waited for 3 ms | They were a third of a saturated loop. The change has no figure of its own. | | |

A limit publication was 4% of the planner's time in an overload, so we left its cost alone: one that sheds still reads every task of its cell.

## 52,000 a second is missed

With flat limits and three shards, p99 was 598 and 327 ms (the third run's was lost, with a p50 of 27 ms). `GOGC=600` gave 1,734, 123 and 119 ms, so the collector
is probably a part of the tail, and not all of it. We did not change the default on that evidence.

## A short overload proves little

We compared releases on an overload of 60 s, to fit six runs. Its backlog is a quarter of the full one's, and 0.1.0 does not collapse in it. Only the
evaluator has run the full 240 s with both planners.
