# 64,000 connections at 1.2 times the budget

## The run

15 servers of 8 cores have 15 shards of three replicas. 1,000 agent processes on 17 machines open one connection for each of 64,000 cells. Two generators offer 40,000 requests a second from
300,000 tenants, 10% of them pinned, at 1.2 times the budget before the eclipse and so 1.33 times the budget of the run. The measured 80 s follow 40 s of warmup. Near the peak one server is
stopped with `SIGSTOP` and never returns, so its peers get no reset. Each run has a new cluster on the same machines, whose hosts withheld up to 18% of a server's CPU time.

```sh
umbra bench --config cluster.json --tenants 300000 --pinned 0.1 --connections 2 --warmup 40s --duration 80s \
  --rate 20000 --load 0.6 --checked-rate 750 --eclipse     # and a second one without --eclipse
```

A pair gives the two generators, and goodput is their sum. No request was unanswered.

| | 8aa8782 | 6a715c6, seed 301 | Seed 302 | Seed 303 | Seed 304 |
| --- | --- | --- | --- | --- | --- |
| p50, ms | 26 | 17 | 16, 17 | 16 | 16, 17 |
| p99, ms | 2,419, 2,476 | 81, 114 | 84, 93 | 78, 130 | 123, 124 |
| p99 of the worst 10 s, ms | 5,136, 6,226 | 117, 155 | 134, 154 | 162, 219 | 316, 329 |
| Requests above 50 ms | 24% | 4.4% | 4.7% | 4.2% | 8.2% |
| Reserved windows kept | 99% | 99% | 99% | 98 to 99% | 99% |
| Goodput over the power budget | 0.954 | 0.933 | 0.949 | 0.934 | 0.936 |
| Violations | 14,662 false reasons | None; one history ended early | None | None | None |

**The goal of 50 ms is missed**, by a factor of 1.6 to 2.6. The check covers every cell's limits and the whole history of 3.75% of the tasks, 180,000 a run. The final listing bounds that share: it reads
3,600 tasks a second, and a history is incomplete if the cluster stops first, as both of 8aa8782 were. An earlier run of 8aa8782, on other machines and with a later loss, had a p99 of 290 ms.

One shard with a fifteenth of the fleet and the load, and no loss, had a goodput of 0.960, 0.956 and 0.970, and a p99 of 22 to 27 ms. So the 15 shards are about 0.02 below one, at the edge of the goal. The standard
error of one run is about 0.004 here and 0.01 there. The large runs also measure an offered load of 1.33 where the small ones measure 1.37, so their slow listings of the fleet may overstate the budget.

## What the tail was

The first such runs had 200 ms in every 10 s. We looked for the causes on a fifth of the cluster, without a loss. The hottest of 4,000 platforms is asked for 45 times its share, and 40% pinned gives the small cluster that rate.
Each figure is the p99 of one run, in ms, and runs on these machines differ by a fifth.

| Change | 10% pinned | 40% pinned |
| --- | --- | --- |
| None | 93 | Did not finish |
| [Sessions in frames](agent-connections.md#frames-instead-of-http2), so that connections do not assist the collector | 49 to 55 | 774 |
| `GOGC=300` in addition, as an experiment | 45 | 295 to 355 |
| [Collections paced by allocation](heap-tuning.md), and the limit below | 39 to 45 | 64 |

We had also suspected the generators' listings and the agents' machines. Neither appeared in a trace. Twice as many shards on the same servers were worse: 97 ms against 54.

## A hot platform took its shard's loop

Such a platform soon runs nothing that can yield, and its cells have hundreds of reservations. The first limit allowed its tasks 8 failed searches for a preemption in 250 ms. The shard's leader still spent
60% of its planning on searches. In virtual time, with that shard's share of the load, the four hottest platforms took 42 of the planner's 75 s: a critical task's search cost 6 to 10 ms even when it succeeded,
and the searches of interrupted tasks had no limit.

Each platform now has token buckets for the cost of all searches. At half the rate that we kept, the same 100 s took 3.3 of 34 s. Goodput went from 0.765 to 0.766, kept windows from 89% to 98%, and finished critical
work from 0.59 to 0.57. `wave --pinned 0.7` went from 0.894 to between 0.897 and 0.899.

## What remains

| Cause | Evidence |
| --- | --- |
| The network | Under this load a round trip through the machines' tunnels takes 3 to 6.5 ms, and 8 to 14 at the 99th percentile. A pinned task needs four and two syncs, since its home first commits a pointer. The 10% that are pinned are a third of the slow requests |
| Slow hosts, and the server that leads two shards after the loss | Two of the 15 homes had two thirds of the other slow requests in one run |
| Marks | On quiet machines nearly every slow request overlaps one. With fewer than half as many, 3.5% of the requests were slow and not 4.7% |

As a control, the same machines had a p50 of 11 ms and a p99 of 37 ms with small jobs on an empty fleet, 10% pinned, one session a process and shard, and no loss. So they leave 13 ms for everything else.
The next steps would be to let a pin choose the home, which halves those requests' path, and to shrink the heap that a mark reads.
