# Everything around the loop, at 100,000 decisions a second

One shard held 45,000 a second, and a task cost 169 µs of CPU over three replicas and the load
([shard-speed.md](shard-speed.md)). Sixteen cores have 160 at 100,000 a second, and the tail needs slack.
This entry covers the store, the API and the heap; [serial-loop.md](serial-loop.md) covers the loop, which changed at
the same time.

The machine was a 32-core Zen 5 guest that other work kept at a load of 20 to 100. A pointer chase took 9 ns over
512 KiB and 170 to 250 ns over anything larger. End-to-end figures are single runs, and show only a direction.
[The measurements of 0.1.0](measurements-0.1.0.md) has the final ones.

## The store

A replica's store took 17 to 19 µs a task in short runs, a quarter of the total. A task was four rows in the memtable
(its request key, a live row, that row's deletion and a finished row), and 380 bytes of change feed.

| `BenchmarkStore`, 100,000 tasks a second | Tasks | Write, µs of CPU a task |
| --- | --- | --- |
| Before | 3 million | 27.4 and 28.1 |
| Young tasks in memory | 3 million | 21.9 |
| And ingestion, with one file a flush | 4 million | 13.0 |
| Before, three runs | 6 million | 31.5 to 33.5 |
| Final, three runs beside those | 6 million | 14.5 to 14.7 |
| Final | 24 million | 14.7 |

About 2 µs of each figure is the collection of the benchmark's own garbage.

**Young tasks.** A task's first 5 to 8 s are spent as an offset into the log entries that the feed stores anyway. It then gets one
row, in order of id. Tasks that have ended by then have their own table, because the few that end later would
overlap every file. A restart recovers young tasks from the feed, and a snapshot gives them rows first.

**Why long runs were worse.** We expected young tasks to end most compaction, and compactions still read 747 of 920 MB. Files that
overlap nothing stayed in level 0, until they alone exceeded the limit of 36 files. Pebble then compacts the deepest
range first, which is the request index, and so rewrote the growing index every few flushes. The limit had been our own fix for another
pile-up ([shard-loop.md](shard-loop.md#with-the-filter)).

**Ingestion.** The feed and the aged tasks ascend, so large runs of them are written as files that go straight to the last level.
They are durable before the progress row that covers them, and `Open` excises what lies beyond that row.
What remains for the memtable is flushed as one file, and level 0 is compacted once in 16 flushes.

| Considered | Why not |
| --- | --- |
| Buffer all rows for seconds, and let a read force the write | A listing would wait a second or more, and one polling client would end the gain |
| Pack tasks into rows of 256 ids | Most of the cost was per byte: compression and writes |
| Compact old level 0 files by hand | A manual compaction descends through every level that it overlaps |
| Serve the feed from the Raft log | A replica would have no feed after a snapshot |
| Recycle log segments | Removing one stalls syncs for 15 to 20 ms. But a record's checksum does not cover its position, so a torn frame could adopt a stale record |

**A fault on the way.** The feed's range tombstone was replaced by an excise, which frees the disk sooner. Pebble cancels every compaction
that overlaps an excise. At this rate a compaction outlasts two flushes, so 13 in a row were cancelled, and level 0 grew from 22 to 46 files. No test
noticed; a profile showed 8.5 µs a task in compaction. The feed now sorts before all other tables, and the excise waits for a running
compaction of level 0. `TestDiscardingTheFeedCancelsNoLongCompaction` fails without that wait.

## The API and the load

Microseconds a task, from profiles of the running cluster before and after. The rates differ, and larger batches are cheaper by themselves.

| Change | Before | After |
| --- | --- | --- |
| Generated decoding of requests, after a check against the schema | 3.5 | 1.7 |
| The same for agents' reports | 1.7 | 1.0 |
| Reused goroutines: growing a stack for each batch | 1.3 | Not in the profile |
| One block for a task in a response, with shared timestamps | 2.0 | 1.1 |
| The generated size function in the client, under overload | 1.9 | 1.1 |
| One block for the load's requests | 1.7 | 0.8 |

The generated decoder checks no UTF-8, so anything irregular goes to the reflective one.
The client's unary attempts also reuse goroutines; growing their stacks had cost 7.4 µs a call, and we have no profile from afterwards.

## The tail

We logged every slow sync, slow turn of the loop, collection and latency peak on one clock. We had suspected the disk. On
a disk without other writers, syncs rarely exceeded 20 ms. There were three causes.

1. **Rotation among tenants inside a call.** A streamed batch has many tenants, and is answered as a whole. Once the queue
   rotated, each batch waited for the busiest tenant, which has 12% of the requests. A stall of 30 ms became
   300 to 450 ms, and nothing was answered for up to 260 ms. A call with several tenants now counts as one tenant. The longest gap at
   100,000 a second went from 242 ms to 29.
2. **The first touch of memory.** While the heap grew, turns of the loop took 12 to 25 ms. That fits a huge page that the host must
   provide, for which every allocating goroutine waits. Four threads now touch pages ahead of the allocator.
   With `MADV_POPULATE_WRITE` turns still took 20 to 66 ms, we infer because it holds the lock that `mmap` needs. With ordinary faults they
   stayed under 17.
3. **Collections.** The loop runs at about half speed during a mark, which loses 25 ms a cycle. At 90% utilization that takes
   250 ms to make up. A busy heap now grows to 1,280 MiB before it is collected, and young tasks hold no pointers.
   A first version of this and of prefaulting took the p99 at 55,000 a second from 134 ms to 42.

The price is memory: a server at 100,000 a second has 1.6 to 1.9 GiB resident.

## Overload

Four streams with windows of 16,384 overflowed the shard's queue. Offered 60,000 a second, it decided 46,900 and refused 1.5 million,
while the same build decided 62,800 with 2,500 requests outstanding. A stream's window is now 4,096, so the backlog waits in the client,
and no later overloaded run had a refusal. One stream over a round trip of 80 ms is thereby limited to about 50,000 a second.

## A flood and a quiet tenant

Two changes weakened the rotation among tenants: arrival order until the queue is congested, and one turn for all calls with several tenants.
A follower forwards each call by itself, so forwarding mixes no tenants. We flooded one server with four streams of
batches of 256, as fast as flow control allowed, while another tenant made 200 unary calls a second to the same server, for 8 s. Each range is over three
8-core machines, each of which ran the whole cluster of 4,000 cells and every build once. Latency is the quiet tenant's, in ms.

| Flood | `f248feb`, p50 | p99 | `18c4136`, p50 | p99 |
| --- | --- | --- | --- | --- |
| None | 2.9 to 3.2 | 4.7 to 6.0 | 2.5 to 2.8 | 4.0 to 4.5 |
| One tenant, at the leader | 25 to 27 | 72 to 78 | 34 to 40 | 70 to 128 |
| One tenant, through a follower | 39 to 44 | 104 to 118 | 38 to 48 | 115 to 132 |
| An operator with 256 tenants, through a follower | 250 to 345 | 674 to 748 | 43 to 45 | 126 to 191 |

One tenant's flood got 46,000 to 68,000 decisions a second before, and 74,000 to 94,000 after. Every quiet request was accepted, except
200 to 301 of 1,600 under the operator's flood before. So a flood stops nobody, but it slows others in both builds, and at the leader by about 10 ms more than it did.
These machines had no idle CPU; one run on 16 cores gave 20 and 51 ms at the leader, and 24 and 53 through a follower.
Rotating as soon as a tenant's call finds 512 commands queued gave 30 to 35 and 98 to 119 at the leader, which overlaps the range without it. It was not kept.

## Little or no gain

These four alternated every 250 ms within one saturated run. The figures are its totals after about 15 s.

| Variant | Decisions a second |
| --- | --- |
| Unchanged; the loop changed CPU 120 times a second | 90,600 |
| The loop locked to a thread | 89,400 |
| That thread also bound to a CPU | 93,200 |
| Entries held up to 1,024 changes instead of 128; kept, since each entry costs three syncs | 91,100 |

A busy heap of 2 GiB did not lower the peaks, and all three replicas then collected at the same moment. `GOMAXPROCS=8` used about 10% less
CPU in one pair of runs, within this machine's noise.

## Where it ended

Saturated runs of 10 to 15 s decided 95,000 to 118,000 a second at 92 to 113 µs a task. No 60 s run at 100,000 met a p99 of 50 ms
on this shared machine: they decided 84,000 to 97,000, with the leader's loop as the limit. Unary and JSON on an 8-core machine, three alternating runs each, gave
overlapping ranges: p99 28 to 70 ms before and 18 to 67 after at 9,000 unary calls a second, and p50 3.0 to 5.5 ms before and 3.0 to 8.8
after at 5,000 JSON calls.
