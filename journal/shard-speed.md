# Decisions a second on one shard

The target is 100,000 a second, five times a batched ledger on etcd. We reached about half of that rate.
All machines are AMD EPYC virtual machines with 1 MiB of L2 cache a core and a shared L3.

## Roofline

A task is two transactions, its start and its exit, and 380 bytes of log. At 100,000 a second:

| Resource | Needed | Available |
| --- | --- | --- |
| Log bandwidth | 38 MB/s | 388 MB/s through three replicas |
| fsyncs | One an entry, of any size | About 1,000 a second |
| Store, each replica | 23 to 26 µs a task: 2.5 cores | 16 cores for three replicas and the load |
| All stages, three replicas and the load | 170 µs a task, measured at 50,000 a second | 160 µs |
| **The serial loop** | 18 to 20 µs a task | **10 µs** |

The leader's CPU by stage, in µs a task, from a profile at 36,000 a second on a slower 8-core machine:

| Loop | Compaction | API and lookup | Store writer | Encoding | gRPC codecs | Scheduler | Collector | Log |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 29 | 22 | 12 | 8 | 6 | 7 | 4 | 3 | 2 |

The loop is the limit. Its profile is flat, and its hottest lines are the first loads of map groups, strings
and timelines. With 200,000 running tasks, almost every record that it touches is in no cache. We had
expected Pebble to saturate first, and the planner's search to be the cost; neither was.

## Changes

`BenchmarkCore` gives the loop's CPU time a task. The machines were shared, so each row is a pair that ran at
the same time, or back to back, and the rows do not chain exactly.

| Change | Leader, µs | Follower, µs |
| --- | --- | --- |
| Huge pages for the heap (median of five machines) | 40.4 to 26.1 | 23.7 to 14.0 |
| Encoding on another goroutine | 24.1 to 21.6 | |
| Prefetching for 32 exits or transactions at a time | 21.6 to 19.1 | 13.7 to 12.5 |
| Prefetching the agents' cells; one allocation for a call's reports | 20.0 to 17.9 | |
| The planner's own changes ([planner-cost.md](planner-cost.md)) | 28.4 to 22.7 | 19.9 to 18.2 |

Huge pages were the largest gain: a TLB miss in a virtual machine walks two page tables, and Go does not ask
for them. Prefetching is plain loads in short loops, whose misses the processor overlaps. With it an exit
takes 3 µs and a submission 8.5. It does nothing for a submission, whose cell is unknown until the search ends, and little
for Go's string maps, whose lookup is too long for several to overlap.

Pacing the collector by time landed together with huge pages, and its own gain was not measured; the first row
has a fixed `GOGC`.

Generated marshalling code (vtprotobuf) was considered and not built. Moving the encoder removes all of its
time from the loop, not two thirds, and needs no second code generator.

## End to end

Three servers and the load on 16 cores, the agents and the simulator on another 16; 4,000 cells; 6 s a rate;
three alternating runs on a quiet machine. Latency is in ms.

| System | Rate | p50 | p99 |
| --- | --- | --- | --- |
| etcd, plain | 400 | 1.85 to 2.27 | 3.2 to 4.3 |
| Umbra, unary | 400 | 1.57 to 2.03 | 2.7 to 3.4 |
| etcd, plain | 8,000 | 5.1 to 6.6 | 15 to 22 |
| etcd, plain | 12,000 offered, 10,100 to 11,900 decided | | 782 to 2,320 |
| Umbra, unary | 20,000 | 4.2 to 7.2 | 15 and 16; the third figure was lost |
| Umbra, unary | 30,000 | 5.6 to 13 | 60 to 497 |
| etcd, batched | 20,000 | 7.4 to 9.7 | 21 to 30 |
| etcd, batched | 30,000 | 12 to 358 | 41 to 582 |
| Umbra at the baseline, streamed | 20,000 | 3.7 to 4.5 | 14 to 28 |
| Umbra at the baseline, streamed | 30,000 offered, 24,700 to 30,200 decided | 5.8 to 688 | |
| Umbra, streamed | 40,000 | 4.9 to 5.1 | 46 to 63 |
| Umbra, streamed | 50,000 | 28 to 56 | 259 to 784 |
| Umbra, streamed | 80,000 offered, 44,300 to 50,600 decided | | |

The etcd ledger does less: it has no API hop, keeps no timeline and commits no exit. At 400 a second Umbra is
15% faster, not twice as fast. The bare log commits in 0.9 ms, which is already half of etcd's whole answer,
so that target leaves nothing for the API, and a request passes a dozen goroutine wake-ups.

## What would reach 100,000

The loop must halve again, and what is left is spread over the records' layout. A live task is nine heap
objects, and its cell is found by name in three maps. Dense cell indexes, an open-addressed request index
that can be prefetched, and tasks in flat arrays would remove most of the misses and most of the collector's
work, at the price of no longer sharing protobuf records among the ledger, the log and the agents. Until
then, shards are the way: three on three 8-core servers decide 80,000 a second ([scale-out.md](scale-out.md)).
