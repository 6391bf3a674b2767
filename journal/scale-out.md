# 64,000 cells on 15 servers

Servers have 8 cores and 32 GiB, each on its own virtual machine. Each leads one shard and follows two.
Traffic passes through user-space tunnels that take 1 to 1.5 of a server's cores, and a round trip is about
2 ms. The 64,000 cells are 75 agent processes on four more machines. Every figure here is from one run.

## The full load

300,000 tenants first submit 5 million tasks that start hours later. Then they submit 40,000 jobs a second of
95 s on average, which keeps about 3.8 million running.

| | First run | Second run |
| --- | --- | --- |
| Rate decided, and unanswered | 40,000 a second, none | 40,000 a second, none |
| Streamed, p50 and p99 | 389 and 2,669 ms | 34 and 188 ms |
| Unary, p50 and p99 | 22 and 596 ms (a probe of 20 s) | 31 and 116 ms (half of the load) |
| Holding a reservation | 90.9% | 99.8% |
| Faults | A server killed | A server destroyed; then a 35% ramp on 21,344 cells |

The target is a p99 of 50 ms, and both runs miss it. In the second, the unary p99 of each 10 s stayed between
76 and 166 ms through both faults. The streamed one was 2.6 s in the window of the destroyed server, and up to
443 ms in the ramp. Streams answer in order, so each batch waits for the slowest of the shards.

We first blamed the machines. A probe on each showed no sleep, fsync or connection over 18 ms, so the stalls
were ours. Execution traces showed marks of 3.5 to 4.6 s on heaps of 2.6 GB, one every 11 s or more. During
them goroutines were runnable for up to 110 ms, and followers lost sight of their leader. Five things changed
between the runs, and we did not separate their gains:

1. The server starts each collection itself, far below the runtime's goal, so that requests do no marking.
2. A leader holds a small batch while two entries are in flight. Before, nearly every request was an entry.
3. `GOMAXPROCS=7` leaves the tunnel a core that idle mark workers cannot take.
4. A mistake in the load: jobs took the default checkpoint interval, and so committed several times the
   10,000 checkpoints a second that we had meant.
5. 1% of the tasks are pinned, not 10%. With 4,000 platforms, 10% asks the hottest for 45 times its share.
   The shards with such platforms also committed half as much as the others, and unpinned tasks were
   deferred. Full cells ranked as empty in the planner, which has been fixed since but not measured here.

The promise check covered 97,983 tasks of the second run, and reported 5,359 jobs as succeeding some tens of
milliseconds early. It compared the ledger's clock with the recorder's, and we measured ledger clocks up to
54 ms ahead. The rule now allows for that. The history was not kept, so it has not been checked again. No
other rule fired.

## Scaling

17,280 cells, streamed jobs of 2 s, 6 s at an offered rate above capacity.

| Servers | Decided a second | Cores used, each server |
| --- | --- | --- |
| 3 | 80,000 (all that was offered; p99 0.9 s) | 5.3 to 6.2 |
| 6 | 123,000 | 5.3 to 6.5 |
| 9 | 153,000 | 3.6 to 5.9 |
| 15 | 237,000 | 3.4 to 6.1 |

That is at most 3.0 times for five times the servers; the target is 4. The hash gives every shard the same
share, and a stream waits for all of them, so we infer that the slowest machine sets the rate: the same one was the busiest
at 9 and at 15 servers, while others were half idle. A client's batch also splits into one call a shard, so
calls shrink as shards are added. Clients that route to the home shard's leader would remove both effects.

## Memory and restart

A live task takes 1,052 bytes of heap (`BenchmarkRestart`). With the collector's headroom, Pebble and the
cells' timelines, a server with about 1.8 million had 4.3 GiB resident: 2.5 KiB a task, over the 2 KiB target.
Less headroom would meet it, and would cost more marking, which already sets the tail.

Three of these servers, with a million live tasks each, took 12.6, 13.5 and 16.8 s from a start to ready.
Loading read, decoded and indexed each record on one goroutine, and sorted tasks by following pointers.
Decoding now runs ahead in parallel, and the sort compares keys. On a busy 32-core machine, alternating on one
store of a million tasks, a restart went from 9.2, 9.7 and 10.2 s to 7.2, 7.8 and 7.4 s.

## Ten times the fleet on one machine

6,400 cells, 4 shards on 5 servers, and 4,000 requests a second for 60 s. The leader of shard 0 was killed and
restarted with an empty disk, and 640 cells were cut by 35%. Every request was answered, the check of 24,910
tasks found nothing, and each shard ended with a leader of its own. Other work overloaded the machine, so the
latencies say nothing. An earlier attempt, at a load average above 300, lost its stream from the simulator
after about 41 s. The checker marked that history incomplete, and reported the missing exits as violations.

## What breaks first at 1,000 times

This is an estimate: 640,000 cells, 88 million live tasks and 400,000 requests a second, on about 150 servers.

| Limit | Why | Remedy |
| --- | --- | --- |
| Forwarding | 150 servers make 22,000 pairs, and no message holds more than one request. A batch's tail is the worst of 150 collectors. | Clients route by the slot table, with a stream for each shard |
| The directory | Every server caches all 40,000 platforms, and probes every shard four times a second: 90,000 reads a second in all. | Probe on use; send directory deltas |
| The request index | 30 days at a mean of 2,300 a second is 6 billion IDs, 40 million a shard, near the size at which the filters leave the cache. | Partition the index by time, or grow the cache |
| Listing and watching | One watch holds a poll on every shard. | Index tenants by shard |
| Pinned tasks | Nearly all of them cost a pointer, and a second commit. | Let the pin choose the home |

The loop, the log and a server's memory do not grow: each shard stays the size that was measured.
