# 64,000 connections at 1.2 times the budget

## The run

15 servers of 8 cores have 15 shards of three replicas. 1,000 agent processes on 16 machines open one connection for each of 64,000 cells. Four generators offer 40,000 requests a second from
300,000 tenants, 10% of them pinned, at 1.2 times the budget before the eclipse and so 1.3 times the budget during it. The measured 100 s follow 40 s of warmup. One server is destroyed while most platforms are in the eclipse.

```sh
umbra bench --config cluster.json --tenants 300000 --pinned 0.1 --connections 2 --warmup 40s --duration 100s \
  --rate 7000 --load 0.21 --eclipse     # and three with --rate 11000 --load 0.33 --checked-rate 0
```

Each column is one run, and a range covers its generators. 8aa8782 ran on other machines, under the newer generator, and lost its server 25 s later in the run.

| | 8aa8782 | 4fe34eb | 9528a1f, with the limit below |
| --- | --- | --- | --- |
| Unanswered | 0 | 0 | 0 |
| p50, ms | 22 to 23 | 15 to 16 | 15 to 17 |
| p99, ms | 275 to 290 | 280 to 297 | 199 to 206 |
| p99 of the worst 10 s, ms | 500 to 593 | 442 to 792 | 287 to 324 |
| Longest, s | 2.0 | 5.1 | 2.2 |
| Reserved windows kept | 99.0 to 99.3% | 97.6 to 99.0% | 97.4 to 99.0% |
| Goodput over the power budget | 0.950 | Not valid | 0.923 |
| The promise check | Not read | 55,833 tasks, no finding | 56,090 tasks, no finding |

**The goal of 50 ms is missed fourfold**, in every 10 s and not only at the failure, and goodput is below that of 8aa8782. The check covers every cell's limits and a sample of 400 tasks a second.
The middle run's goodput is not valid because the generator's listings of the fleet continued after the eclipse, and so overstated the budget. We have no run of one shard to compare goodput with.

## A hot platform took its shard's loop

The hottest of 4,000 platforms is asked for about 45 times its share. In the middle run the two shards with the hottest platforms refused thousands of commands. A profile of one server had half
of its three loops' time in searches for a preemption, most of them retries of waiting tasks. Such a platform soon runs nothing that can yield.

The tasks that are pinned to one platform, and have never run, now get 8 failed searches in 250 ms; critical ones have their own 8. A task that finds the limit spent waits, and searches again at its next retry.
The last run also has other commits and fewer listings, so its gain is not the limit's alone.

## What remains

We expected the pinned tasks to be the whole tail. They are not: the same cluster, without its destroyed server, had a p99 of 190 ms with no pinned task and no eclipse.

In a profile of that run a server used 2.6 of its 8 cores, and its three loops together half a core, so nothing is near its roofline. In those 6 s, allocating goroutines did 1.5 s of the collector's marking,
more than its own workers. That is the mechanism of [scale-out.md](scale-out.md), and our first suspect. One shard with as many connections and live tasks, but small jobs on an empty fleet, had 13 to 29 ms
([agent-connections.md](agent-connections.md)). So the next step is to run this load with collections turned off, and then to lower the allocations of a deferred task. Two other suspects are the harness's: the generators list all
64,000 cells without a pause, and the agents' machines were up to 97% busy.
