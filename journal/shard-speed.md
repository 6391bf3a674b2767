# Decisions a second on one shard

The target is 100,000 a second, five times a batched ledger on etcd. A first round reached about half of
that rate, and a [second](#the-second-round) about two thirds. [serial-loop.md](serial-loop.md) has the third.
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

Pacing the collector by time was committed together with huge pages, and its own gain was not measured; the first row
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

## The second round

It changed the layout of live tasks ([task-encoding.md](task-encoding.md)), the lookup of finished request IDs and the
store's compaction ([shard-loop.md](shard-loop.md)).

### The machines

A pointer chase on our busy Zen 5 guest took 170 to 180 ns over 4 MiB and 260 ns over 256 MiB, at 2.8 GHz. So the L3
cache is of no use there, and 10 µs buys about 45 misses. Copies of one benchmark that ran at the same time
differed by 15%. Where a row below says quiet, it is from an otherwise idle 32-core Zen 3 guest.

The first touch of memory took 0.07 ns a byte, or 4.2 when, we infer, the host had to provide it. That is 9 ms for a
huge page. The first rate of a run often has a worse tail than the next, higher one.

### Each change

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Encoded tasks, generated codecs, open-addressed indexes; encoding on the loop | `BenchmarkCore`, quiet, leader and follower, µs | 10.9 and 8.3 | 10.2 and 5.9 |
| A filter of request IDs | Lookup, µs a task | 11 in a server's profile | 0.5 to 0.8 in `BenchmarkStore` |
| Prefetchable tables for cells and tenants, a fast path in `Fit`, fewer allocations | `BenchmarkCore`, busy, leader, µs | 15.2 | 13.9, within the noise |
| Encoding off the loop again | `BenchmarkCore` with 10% pinned, quiet, leader, µs | 11.4 | 9.6 |
| Copying a task's encoding off the loop too | The same, two alternating runs | 9.7 and 10.9 | 10.6 and 9.6: no gain shown |
| Profile-guided optimization, not kept | The same | 10.6 and 9.6 | 9.5 and 9.8 |
| Locking the loop to a thread, not kept | Decisions a second at saturation, busy | 45,900 | 45,100 |

Four changes have no figure of their own: allocating changes in blocks, prefetching cells before they are ranked,
prefetching in the store's writer, and collecting a small heap after 384 MiB instead of 1 GiB. Nor has the reservation of
huge pages at the start. It replaced `MADV_COLLAPSE`, which had held the lock that page faults need for 0.6 s of a 9 s run.

Profile-guided optimization also showed no gain end to end, and it makes every first build compile all dependencies again.

### End to end

Quiet, 6 s a rate (5 s for unary), one run for each figure. The layout is that of the first round.

| Protocol | Offered | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Streamed | 45,000 | 4.3 | 12 |
| Streamed | 55,000 | 5.8 and 6.6 | 44 and 74; 156 with profile-guided optimization |
| Streamed | 65,000 | 7.5 | 83 |
| Streamed | 70,000 and 80,000; 61,100 and 65,800 decided | | |
| Unary | 26,000 | 4.3 | 17 |
| Unary | 32,000 | 4.6 | 25 |
| JSON, busy machine | 12,000 | 3.2 | 7.5 |

On the busy machine, 50,000 a second for 60 s overloaded the shard: it decided 37,900 a second. Overload costs
throughput. Refused requests return, queued commands leave the cache, and visits of the overloaded platforms' cells
grew to 27% of the loop. The promise check found nothing in that run.

### Roofline by stage

From the quiet profile at 65,000 a second, in µs a task.

| Process | All | Stages |
| --- | --- | --- |
| Leader | 68 | Loop 14.2; decoding requests and reports 2.8; API 2.7; store writer 2.6; sending schedules 2.3; collector 2.0; encoding 1.5. Most of the rest is Pebble, the kernel and the scheduler. |
| Each follower | 43 | In a profile at saturation: Pebble's flushes and compactions 39%, the loop 26%, the store writer 12% |
| Load generator | 15 | |
| **Sum** | **169** | The budget at 100,000 a second is 160. |

| The loop | Placement and decision | Apply | Prefetching, and decoding the task that exits | Commit effects | Ranking and visits | Planner indexes | Other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 14.2 | 2.6 | 2.5 | 2.4 | 1.8 | 1.3 | 1.0 | 2.6 |

We expected the layout to halve the loop. It removed the collector's work and most of the encoding, but an exit must
now decode its task, and no other part is over a fifth. The same loop takes 9.6 µs alone on the machine and 14 beside
the other stages, which share its caches.

## What would reach 100,000

The loop must lose another 40%. These are estimates from the profile: agents' updates built on another goroutine
(10%), a pause between the visits of a cell whose waiters do not fit (3%, and more under overload), and new tasks
allocated in blocks (5%). That is not enough, so the rest would have to come from deciding for disjoint platforms in
parallel, which is what shards do ([scale-out.md](scale-out.md)).
