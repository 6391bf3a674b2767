# The latency of one request

## Problem

At 400 requests a second, p50 and p99 should be at most half of the etcd ledger's. They were about 0.85 of it.
**The target is missed**, and on these machines it lies below the roofline.

## Where the time goes

Timestamps in all processes, for requests that met no other in the pipeline; medians in µs on a contended host.
The etcd ledger's p50 was 2,890 µs in the next run, so the target was 1,445.

| Stage | µs | Needed by any design |
| --- | --- | --- |
| The load generator wakes, and starts the call | 333 | Yes, and the etcd ledger pays it too |
| gRPC, from the client to the interceptor | 430 | Yes |
| Authorization, validation and routing | 44 | |
| The lookup of the request ID | 95 | |
| The loop wakes, plans and encodes | 86 | |
| From the proposal to the follower's write | 294 | One hop |
| The follower's write and sync | 470 | Yes |
| From the sync to the leader's loop | 258 | One hop |
| Release, and the reply's conversion | 134 | |
| gRPC, back to the caller | 374 | Yes |
| **Total** | **2,518** | |

The stages marked yes take 1,607 µs, or 0.56 of the etcd ledger's answer, before any message between servers.
With the two hops at their socket-to-socket times (about 155 µs each) the roofline is **0.66**. The earlier estimate,
a sync of 0.18 to 0.32 ms, came from writes back to back. With pauses between them, and three replicas on one
virtual disk, a sync takes 0.47 to 0.65 ms. The rest is wake-ups: in this virtual machine, waking a thread costs the
caller about 45 µs, and the thread starts about 100 µs later.

## Experiments

Runs differ by more than any of these changes. So each was switched on and off in all processes, by a hash of
the time in slots of 40 ms, within one run of 10,000 to 12,000 requests. Switches that did nothing gave +2 to +27 µs.

| Change | p50, µs | Verdict |
| --- | --- | --- |
| No store lookup of the request ID | -86 | Kept, as a filter in memory |
| Wake the links after the log's writer, so that they run first | -21 (p10: -30) | Kept; within the noise, but it only swaps two statements |
| The follower's reader goroutine syncs | -1 | Rejected |
| It also writes the response itself | -59 over the run, in half of which the row above was on | Rejected: a full socket or a slow disk would block the reader |
| The loop writes appends to the sockets itself | -41 | Rejected: a full socket would block the shard |
| The log's writer sends the responses itself | -21 | Rejected, for the same reason |
| The client's first attempt runs on the caller's goroutine | -32 | Rejected: hedging would need a second code path |
| No deadline on that attempt | -5 | Rejected |
| Hold the messages that only announce a commit until the next append or tick | **+73** | Rejected |
| `GOMAXPROCS` of 1 or 2, for fewer wake-ups (separate runs) | +1,850, +1,630 | Rejected |

We were sure of holding the commit messages, which halves the messages between servers. It is slower, probably
because those messages keep the threads and CPUs awake that the reply needs next.

## The write

Modes alternated write by write; 700 bytes every 1.5 ms; median of the second of three writers, in µs.

| Mode | One writer | Three writers |
| --- | --- | --- |
| Buffered, over zeros written 1 MiB at a time | 548 | 656 |
| **Buffered, over zeros written 64 KiB at a time** | 478 | 597 |
| The same, 4 KiB at a time | 474 | 595 |
| `O_DIRECT` and `O_DSYNC`, 4 KiB blocks | 482 | 586 |
| `O_DIRECT` and `O_DSYNC`, 512-byte sectors | 477 | 615 |
| `O_DIRECT` without any sync, which is not durable | 183 | 217 |

The disk has a write cache and no FUA, so every durable mode is a write and then a flush. The whole advantage
of `O_DIRECT` disappears with smaller writes of zeros, which make smaller folios in the page cache. The leader's
write already overlapped its messages, and the client already went straight to the leader.

## Result

A quiet 32-core machine, three alternating runs of 8 s, each followed by the etcd ledger; ms.

| | p50 | p99 | Share of etcd's p50 | Share of etcd's p99 |
| --- | --- | --- | --- | --- |
| Before (895f614) | 1.74, 1.76, 2.08 | 2.87, 2.87, 3.53 | 0.81, 0.85, 0.86 | 0.69, 0.82, 0.76 |
| After (2982164) | 1.83, 1.89, 1.64 | 3.16, 3.27, 2.83 | 0.73, 0.84, 0.77 | 0.69, 0.83, 0.77 |

The absolute figures overlap. Half would need threads that poll instead of sleeping, in the client as well.

## A second attempt

We doubted the roofline. Each task also commits an exit, so the log takes 800 entries a second, and we estimated
that two requests in five wait behind another's sync. Three replicas also share one device's flush.

The method is the one above, on an 8-core machine of its own, with slots of 100 ms. Several switches varied independently
in one run of 30 or 60 s, so that each side of a row has 1,200 to 8,800 requests. The p50 without any was 2,080 to 2,190 µs.
Differences in p99 were as large as 700 µs in both directions, and did not repeat.

| Change | p10, µs | p50, µs | Verdict |
| --- | --- | --- | --- |
| Hold agents' reports for up to 10 ms, until a submission's entry takes them along | +54, +45 | **+95, +114** | Rejected |
| Send one follower its entries every 10 ms, so that two replicas flush, not three | +36 | +20 | Rejected |
| The leader writes 5 ms late, and commits on both followers' syncs | +1,462 | +3,649 | Rejected: Raft delivers an entry only once it is stable locally |
| The loop yields to the reply's goroutine at the commit | +1 | +15 | Rejected |
| Drop the messages that only announce a commit | +7 | +29 | Rejected again |
| Write appends and their responses to the sockets without a goroutine switch | -47 | -33 | Rejected again: a full socket would block the shard |
| The client calls on the caller's goroutine, without hedging | -28 | -58 | Rejected again |
| All of these but the late write | -59 | +9 | |
| **No sync on any replica**, which only gives a bound | -497 | -590 | |

The estimate was wrong: fewer entries make a request slower, as fewer commit messages did. And without any sync the p50
is 1.6 ms, where the etcd ledger, with its syncs, took 2.2 to 3.7 ms in four runs on that machine. So no way of writing the log
reaches half.

Separate runs of 6 s, twice each, tested whether idle CPUs are the cost; p50 in ms.

| Servers and load on | Umbra | etcd |
| --- | --- | --- |
| 7 CPUs | 2.23, 1.91 | 2.79, 2.17 |
| 7 CPUs that never halt, because of busy loops under `SCHED_IDLE` | 2.29, 2.15 | 2.54, 2.64 |
| 3 CPUs | 2.60, 2.95 | 3.80, 2.79 |
| 2 CPUs | 4.13, 2.96 | |

Neither helps. In a profile of the leader at this rate, system calls and futexes are 44% of the CPU time, and planning 6%.
Nothing of this attempt was kept. Threads that poll their sockets were not tried, because they would take a core
on every server and client.
