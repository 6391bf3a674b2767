# Congestion costs time: one queue of transfers for each cell

## Problem

The limiters paced chunks, but not handshakes, offers or heartbeats, and every waiting copy had a connection of its own. A handshake is about 5 kB, so 960 results
of 256 bytes put 40 s of handshakes on a backplane of 1 Mb/s, under a timeout of 10 s. [All failed](bug-congestion-discards-results.md), and the planner blamed the cells.

## Options

Only the chosen design was built. The others were judged by argument.

| Option | Verdict |
| --- | --- |
| Longer timeouts, or a backoff for each job | It moves the backlog at which the link collapses, and finds dead peers later. |
| Charge handshakes to the limiter | A cell knows neither the crosslink's rate nor its share of the backplane. |
| Multiplex on HTTP/2, yamux or QUIC | One handshake a peer, but a second window under the requests, no strict priority, and one core for a transfer of 10 Gb/s. It would bound neither the streams nor the handshakes to 60 peers. |
| A semaphore, or a library's pool | None has an order of urgency, a share for each peer, or slots that a silent peer gives up. |
| A fixed window | Too large for 750 kb/s among 16 cells, or too small for a round trip of 1.5 s. |
| Shrink the window on timeouts, as TCP does on loss | A crosslink that is down would shrink it to its minimum, and dials of 10 s would then block the copies to neighbors. |
| Shrink it on late bytes (chosen) | Heartbeats promise a byte each second, so every stream measures the delay at no cost. A dead peer gives no sample, which is also what tells a fault from congestion. |

[The manual](../docs/checkpoint-store.md#congestion) has the rules. A later hop is outside the window, or two chains could each hold the slot that the other needs.

**Wrong guesses.** The first version excused a failure only if the delay was still known when it came, but a lengthened timeout outlasts that memory. It also kept
each waiting version open: in the mission, exited jobs free their power, so about 300 results waited on a cell, and 128 cells had 27,000 descriptors. A waiting push now closes its object.

## Measurements

Alternating runs on six cores of a busy host, with the tests that found the bugs:

| Case | Before | After |
| --- | --- | --- |
| 960 results on a backplane of 1 Mb/s | 14, 15 and 14 cells quarantined; 261, 14 and 217 jobs repeated when the test stopped | All succeed after 19 s, three times, and no copy fails |
| Results a second, of 20, from 60 to 90 s after an outage of a crosslink of 1 Mb/s | 0.7, 0.1, 0.0 | 20.0 three times |
| A cell on that backplane loses the servers for 30 s | Fenced after 8 s, three times | Never fenced |
| 7,680 results wait, under a starved leader: queued reports | 92,000, 130,000, 75,000 | 8,200, 6,600, 3,300; 1,900 with the bound on reports of slow copies |
| One of three cells accepts no transfer, but sends heartbeats | Not quarantined within 60 s, twice | Quarantined after 38 and 56 s, and no other cell |

The queue and its timeouts alone fixed the first three rows, before reports merged or the planner knew of congestion.

An evacuation of 60 jobs of 20 MB, with a wire time of 24 s, took 29.34, 29.41 and 29.45 s before, and 29.51, 29.45 and 29.49 s after, in alternating runs on six cores of a busy host.
That is 1.23 times the wire time. The longest pause was 1.3 to 1.5 s in both.

## What it costs

- A small result waits for a slot if 16 more urgent transfers are active, or 8 to its peer. It used to pass them in its offer.
- With slow disks or a long round trip, a cell commits at most 8 small results in the time of one.
- While a link is congested, a dead peer is noticed after up to 100 s, and a cell with a dead port is replaced as a holder but not quarantined. A frozen agent is fenced later by twice its neighbors' delay.
- A platform whose whole backplane fails has no cell quarantined, so its results wait for the repair.
- An agent gives an accepted connection 60 s for its handshake, instead of 10 s.

## Question for a machine of 32 cores

Does the unchanged build play runs C and A on 640 cells with every promise held and no healthy cell fenced? C is four hours of the mission at 15 times
its speed, with links 100 times as fast as scaled. A has the links as scaled, with backplanes of 750 kb/s. Six shared cores could not answer that: with 128 cells, the agents spent up to 98 s a second waiting for a core, and that run was stopped.

**The answer is no: P1 is broken in both, and P2 in A.** These are single runs of seed 9101, on a virtual machine that lost 9% (C) and 18% (A) of its time to its host, and up to 40% in some minutes.
The runs before the change lost 0.8%, so times and goodputs are not comparable. A exhausted the 64 GB, and got swap after 7 minutes.

| Run | Goodput | Results discarded (P3) | Healthy cells fenced | Silent slowdowns (P1) | P2 |
| --- | --- | --- | --- | --- | --- |
| A, before | 0.001 | 21,176 | 106 | 50 | Held |
| A, without the bound on reports of slow copies | 0.115 | 0 | 0 | 229 | 4 late publications and 10 findings of excess draw. Those that were read are from 70 to 81 s, when the host took 40% and most agents lost their sensors. |
| C, before, with a patched emulator | 0.743 | 0 | 0 | 0 | Held |
| C | 0.706 | 0 | 0 | 58 | Held |

A also ended with 3,110 tasks past their deadlines, and its three evacuations saved 23 of 226 jobs: a backplane of 750 kb/s does not carry its results. C's took 11 to 17 s, against 9 to 11 s, and saved every job. One job was paused for 301 s, against 38 s, which was not traced.

**The silent slowdowns** have [their own entry](bug-saturated-leader-delays-stop.md). In the four of A that were traced, a borrower lost its lease, and was rejected 6 to 24 s later. By the source, `RequestStop` leaves the decision until the cell's `StopReport`.
That waits in the queue of a leader whose loop is saturated, over half of it by `reconcileTransaction`: A had up to 98,000 queued reports. The first 20 of C are from 519 to 531 s, and its queue had 11,000 at 551 s.
Serving a `StopReport` first was rejected without a run, since it would overtake the last checkpoint of its own job. Ordering the reports for each task only, or a cheaper leader, remains to be tried.

The first nine minutes of A were played again with the bound on reports of slow copies, and were not checked. At 549 s the queue had 14,000 reports instead of 55,000, but at 238 s it had 50,000 instead of 21,000. So that bound alone does not end the backlog.
