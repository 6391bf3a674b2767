# A full shard after the new lifecycle, sessions and quotas

`umbra bench --eclipse --duration 12s` offers 20,000 requests/s to 4,000 full cells. The two commits ran alternately, on 32 idle cores of an AMD EPYC.

| | a41727b4 | db331a02 |
| --- | --- | --- |
| Decision p99, ms | 192, 22, 27 | 27, 32, 34 |
| Goodput | 0.944, 0.946, 0.946 | 0.927, 0.934, 0.943 |
| Reserved share of the budget | 0.947, 0.948, 0.947 | 0.949, 0.945, 0.948 |
| Violations | 0 | 0 |

The p99 stays below its target of 50 ms. Goodput is lower by 0.011 on average, although as much power is reserved, and the
evaluator's `wave` differs by only 0.002. The changes were not measured one at a time.

## Most of the lower goodput is the benchmark's estimate

We first suspected sampling noise, and then the overhead that each cell now reserves for its agent. Neither was the cause: with every task in the sample, three pairs still differed by
0.009 to 0.019, and the simulator counts that overhead in the safety share. The clue was a goodput of 0.99 on a small fleet of which 0.95 was reserved.

The benchmark spreads a task's energy evenly from its start to its end. That is wrong for a job that was slowed or suspended, and a phase of 12 s does not average the error out.
At the end of a phase on the small fleet, a41727b4 has about three times as many suspended jobs. A temporary watch of all tasks integrated each revision's reservation over the measured time instead, without the padding.

| Seeds 1 to 3 | Even spread: a41727b4 | 08b970b7 | Integrated: a41727b4 | 08b970b7 |
| --- | --- | --- | --- | --- |
| 1,600 requests/s on 320 cells, on 3 busy cores | 0.982, 0.966, 0.978 | 0.966, 0.957, 0.961 | 0.938, 0.932, 0.929 | 0.942, 0.937, 0.930 |
| 20,000 on 4,000, on 32 cores | 0.952, 0.938, 0.939 | 0.936, 0.915, 0.932 | 0.935, 0.930, 0.930 | 0.930, 0.912, 0.928 |

A fourth seed on the small fleet had 0.763 against 0.938, while the host was overloaded.
Where the loop has spare time, the new planner does as much useful work as the old one, or more. At 20,000 requests/s it does 0.002 to 0.005 less, and 0.018 less in the run in which it fell a second behind.
The estimate is unchanged, since the watch adds load to what it measures. Compare its figures only between commits that suspend as many jobs.

## The loop has less spare time

That is a real regression. Each row is one allocation of 32 idle cores, on which the commits alternated with seeds 1 to 3.

| Decision p99, ms | a41727b4 | 08b970b7, and a commit of the same hour in the last row |
| --- | --- | --- |
| Every task in the sample | 77, 29, 39 | 215, 150, 729 |
| The plain command | 254, 40, 58 | 442, 3,781, 386 |
| With the watch, in the same series | 38, 146, 42 | 72, 1,100, 473 |
| With `--profile 12s` | 103, 28, 28 | 47, 44, 49 |

So the p99 was within 50 ms in 3 of 12 runs, against 7 of 12. In the run of 3,781 ms the host withheld 11 CPU-s, and the shard decided only 14,800 requests a second.
In the last row the leader's queues took 10.8 of 12 s, against 10.2. With 90% of the loop in use, a host that is a tenth slower makes the queue grow.

| Time in 12 s, ms | a41727b4 | Now |
| --- | --- | --- |
| Submissions | 3,810 | 4,550 |
| Searches for a placement, by submissions and retries | 2,940 | 2,860 |
| `Apply`, on each replica | 1,020 | 1,340 |
| The planner's indexes, on each replica | 1,700 | 1,840 |
| Ticks, whose optional retries yield to requests | 4,110 | 3,840 |

The rows overlap. No single function explains the difference. The largest new one, the count of each tenant's held quota, takes 200 ms on each replica; the rest is spread over the new invariants and indexes.
We found no change that was both large enough and safe for the release, and made none. The roofline of one loop is about 22,000 such requests a second on the faster host.
The loop's time bought quotas that `Apply` enforces, leases and pipelines. Two shards are the remedy for a load that needs 50 ms at this rate.

## Winning part of it back

A profile against a41727b4 was flat, so the changes are many and small. `BenchmarkCore` without pins ran for all six builds at the same time, three times, on seven cores of a busy host.

| Build | Leader, µs a task | Follower |
| --- | --- | --- |
| a41727b4 | 10.4 to 11.3 | 9.8 to 10.6 |
| 560e578f | 14.6 to 15.3 | 12.1 to 12.7 |
| With the [prepared cut](prepared-cut.md) | 14.6 to 15.2 | 12.0 to 12.7 |
| Scans with one branch a step, prefetched quotas, and no lookup of slow links or copy for stages where there are none | 12.9 to 13.6 | 11.6 to 12.2 |
| A remembered cell and tenant, and prefetch instructions instead of loads, which alone saved 3.5% and 5% of the profile's samples | 12.0 to 12.6 | 10.7 to 11.3 |
| And profile-guided optimization, again not kept for its 3% to 4% | 11.5 to 12.2 | 10.5 to 11.2 |

On 32 idle cores, alternately, 75,000 streamed requests a second then gave 65,777, 63,811 and 64,406 decisions, against 49,101, 55,900 and 58,381 for 560e578f. In an earlier allocation a41727b4 had 71,173, 74,912 and 75,110.
So half of the regression remains. The loop is still the limit, and most of the difference is the new invariants, the quota counts and the rank of each new task.

Through the eclipse the p99 was 23, 29 and 25 ms, and 25, 23 and 23 ms before the last row but one, when a41727b4 had 100, 22 and 30. 560e578f was not in those series, and has had such runs on quiet hosts too.
