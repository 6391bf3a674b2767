# Admission: two pools, and a backlog that others can pass

## Problem

Seven bounds lay on the submit path: the pacer, request bytes, calls for each tenant, calls for each server, the gate, a stream's window and the
shard's queue. Unread responses and costly calls had added two more. Each had its own counters and its own rule, and none of them protected a quiet
tenant's latency: beside a flood its p99 was [70 to 130 ms](store-writes.md#a-flood-and-a-quiet-tenant) on 8 cores.

## What each tenant's accounting had cost

Three alternating runs of `umbra bench` on 16 cores, before any change of this entry.

| | `8aa8782` | With the accounting |
| --- | --- | --- |
| Unary at 40,000 a second: p99 in ms; the leader's cores | 119, 28, 24; 4.7 to 4.9 | 26, 25, 19; 4.9 to 5.1 |
| Streamed at 75,000: the leader's cores | 3.0 to 3.4 | 3.0 to 3.3 |
| Streamed, offered 100,000: decided a second | All | 82,900, 89,600, 93,500 |

So it costs a unary call about 4% and a stream nothing. We had suspected it for the last row, wrongly. `BenchmarkCore` has no server, and had gone
from 10.6 and 12.5 to 13.1 and 15.5 µs a task on the leader, spread over the search, `Fit` and `Apply`.

## Fewer bounds

`admission.Pool` has the one rule that the gate, the responses and the shard's queue had each implemented: an account may hold as much as remains free.

| Before | Now |
| --- | --- |
| Calls for each tenant, calls for each server, request bytes, unread responses | The pool of memory, in which a call counts for 16 KiB |
| The gate | The pool of submissions. It now covers operators and arrays too |
| Slots of costly methods | A pool with a cost for each method, off the submit path |
| The shard's queue | Kept: it is the only bound that sees the submissions of all servers |
| The pacer, and a stream's window | Kept as flow control. The pacer acts before authentication, and the window stops only a client that does not read |

Responses have an account of their own. With one account, waiting calls would fill it and the admitted ones would lose their answers.
Relays stay out of the pool of submissions, because a reader of a log would hold its part for hours.

## Where a quiet call waits

`bench/flood`, with the three servers on 5 or 6 cores of each of three 8-core machines; one run a machine. Figures are the quiet tenant's, in ms.

| Change, each added to those above | p50 | p99 | Flood, thousands a second |
| --- | --- | --- | --- |
| `8aa8782` | 76, 64, 55 | 376, 240, 274 | 45, 59, 64 |
| The pools, and all other changes since | 53, 41, 36 | 113, 90, 98 | 42, 58, 69 |
| A tenant with nothing queued goes first | 46, 36, 30 | 94, 102, 68 | 48, 64, 72 |

Going first gained only 6 ms, so we timed the stages. At the median a quiet call waited 0.6 to 1.2 ms for the loop, 0.2 to 2 ms in the queue, and 11 to 17 ms
for its commit. The flood's backlog was in the log, which is first in, first out, and which took up to 8,192 transactions.

| Variant, on 6 cores | Median commit | p50 | Flood |
| --- | --- | --- | --- |
| 8,192 uncommitted transactions | 17, 11, 13 | 36, 22, 25 | 48, 56, 68 |
| 1,024 | 7.4, 6.8, 5.5 | 25, 21, 14 | 38, 56, 63 |
| 512 | 5.5, 4.0, 4.0 | 19, 14, 13 | 46, 60, 61 |
| 512, and shorter time slices | 6.3, 5.1, 3.5 | 20, 17, 12 | 41, 48, 66 |
| 8,192, and a pool of 2,048 submissions | 7.4, 8.8, 5.3 | 21, 24, 14 | 37, 46, 66 |

A constant of 512 would allow 6,400 requests a second at a round trip of 80 ms. So `commitWindow` grows with the shortest recent commit. It counts only
tenants' commands, which reports therefore cannot starve, and a call that goes first also passes a full window.

## Result

`bench/flood stream=150000`, with the servers on 16 idle cores; three alternating runs of 6 s.

| | `8aa8782` | Now |
| --- | --- | --- |
| Quiet p50, ms | 12.4, 11.1, 11.1 | 6.9, 6.9, 7.5 |
| Quiet p99, ms | 44, 29, 25 | 13.7, 14.3, 14.7 |
| Flood, decided a second | 128,000, 133,000, 143,000 | 97,000, 97,000, 90,000 |

The flood lost 30%. An unloaded call takes 2 ms. The other 5 are
turns of the loop of up to 3 ms, of which a call waits for one before its execution and one after its commit. Where the servers have no idle core, the target of 15 ms is not met.

## What the flood's rate depends on

The same command, with the settings changed between runs of 5 s; three runs each.

| Least window; time slices of reports and tenants | Flood, thousands a second | Quiet p99, ms |
| --- | --- | --- |
| 512; 2 and 1 ms (kept) | 78, 95, 101 | 27, 13.6, 12.6 |
| 1,024 | 84, 96, 83 | 19, 18, 18 |
| 512, and a full window or a quiet call ends the hold of a small entry | 87, 89, 95 | 17, 16, 16 |
| 2,048, with that | 85, 96, 89 | 19, 19, 21 |
| 2,048, with that; 1 and 0.5 ms | 83, 89, 90 | 17, 15, 14 |

So on one machine the window costs no rate, and the whole loss is the loop's cost for a task. Across a network it did: with round trips of 3 ms the flood got 78,000 a second, and 106,000 with a least window of 2,048 or 8,192,
while the quiet p99 rose from 32 to 40 and 49 ms. The window now grows twice as fast beyond 2 ms. Later runs on those machines, on other commits, gave about 70,000, so that change has no proven gain.

At the release, three alternating runs gave a quiet p99 of 14.6, 14.3 and 14.0 ms with 91,000 to 92,000 a second, against 34, 33 and 35 ms with 124,000 to 134,000 for `8aa8782`. **The rate was not regained.**
Its roofline is the serial loop, at 11 µs for a task's submission and exit; 130,000 a second need 7.7.

## A host that withholds CPU time

A commit's latency is the wrong signal, because a slow disk or link needs more requests in progress, not fewer. `admission.Throttle` uses the mean time for which
goroutines are runnable before they run. Above 1 ms it lowers the pool's capacity by a quarter every 100 ms, so the excess waits in the client or is refused after 1 s.

`bench/flood -c 24,25 -f 26,27 -b 6 stream=20000` on a host with a load average of 70 to 180; three alternating runs.

| | Quiet p50, ms | Quiet p99, ms | Flood, decided a second |
| --- | --- | --- | --- |
| `8aa8782` | 316, 276, 379 | 1,404, 791, 1,284 | 5,900, 8,100, 7,500 |
| Without the throttle | 182, 195, 200 | 886, 873, 651 | 5,100, 3,800, 6,200 |
| With it | 105, 150, 95 | 365, 563, 591 | 6,100, 5,400, 6,500 |

With milder starvation, 10 busy loops on 5 cores, it gained nothing for streams, and little for unary calls. A lowest capacity of 256 instead of 1,024 took another
12 to 42 ms off the quiet p50 beside a unary flood, for up to 30% of the flood's rate; it was not kept. The signal misses time during which a running thread is descheduled.

The flood's own latency still rose to 10 or 20 s. A stream is held back, not refused, and its transport buffers 4 MB, so the caller had no signal. Only the client knows a request's age, and bulk work should wait, so
the caller states a limit: with `StreamOptions.MaxWait`, a request fails at once if more are ahead of it than the server has answered in that time. Sending the newest first was rejected, because it would starve a bulk submission's oldest requests.

With 40 busy loops on each server's 8 cores, at 20,000 requests a second and 2.4 times the budget through an eclipse; one run each:

| | Decided a second | Their p50 and p99, s | Rejected | Goodput, of the budget |
| --- | --- | --- | --- | --- |
| No limit | 8,000 | 9.8, 19.6 | 167,000 | 0.71 |
| 1 s | 5,600 | 1.2, 2.7 | 130 | 0.83 |

The p99 exceeds the limit because the first second admits requests at the rate from before the slowdown. A limit near the host's own latency collapses: with 60 loops and 500 ms, 2,100 a second were decided.

`TestOverloadWithImmediateRetries` is unchanged. In one run with `-faults.long` its cuts took 0.10 to 0.56 s, and at most 3,856 submissions were in progress, against about 7,800 before.
