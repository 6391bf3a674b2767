# Sessions and fencing over slow ground links

## Problem

Every timeout assumed a local network. At a round trip of 700 ms no session completed within its 2 s, but each registration
counted as a heartbeat, so cells were `READY` and ran nothing. At 128 kb/s each reconnection resent whole schedules,
which filled the link and fenced about 1,000 healthy jobs.

## Measurements

The default wave ran on 4 x 16 cells, as real processes in network namespaces behind a packet proxy, with the kernel's TCP.
Each figure is one run on a busy shared host. Other changes to the planner came between the rows, so no difference is isolated.
An ideal link gave a goodput of 0.94 before these changes. The cells show goodput, and jobs fenced.

| Step | 700 ms, 2 s gap every 15 s | 50 ms, 128 kb/s | 1.5 s, 1% loss, 20 s gap every 60 s |
| --- | --- | --- | --- |
| Before | 0.00; 69 to 94 | 0.02; 1,279 to 3,941 | Not run |
| Measured timeouts, resumption, vouching, paced bulk data | 0.851; 0 | 0.785; 0 | 0.659; 390 |
| Peers' addresses in schedules; no early recovery within 32 round trips | 0.870; 0 | 0.822; 0 | 0.693; 0 |
| Record deltas | 0.855; 0 | 0.915; 0 | Not run |

The aim at 700 ms was 0.88, and is missed. Its slowest publications take 5.7 to 7.4 s, gap included; the checker
was not told of the gaps, and reported them. Deltas lowered one platform's uplink there from 2.41 MB to 1.80 MB.

## Decisions

**Telling a dead cell from a slow link.** A timeout of many round trips was rejected without a run: after a gap, TCP's backoff
returns each connection at another time, so any multiple only lowers the odds, and it slows every true detection. Neighbors
probe the silent cell over the backplane instead. A neighbor vouches until a probe has failed, and its heartbeat echoes the time of the last response
that it has applied. A delay therefore postpones the evidence for a fence, and cannot create it.

**Resumption by digest.** Resuming from a sequence number needs a revision in every object, and fails after a restore, which reuses numbers.
A digest of 8 bytes for each held record works with any leader.

**Deltas.** Compressing the whole stream would put one tenant's env in the same window as another's spec, and needs a compressor for each session.
Each record is compressed against its own previous version instead, and only beyond 20 ms, since that costs CPU time and a copy of each record. [A plain delta](where-the-time-goes.md#the-leaders-other-goroutines) has since replaced S2 there.

**Bulk data.** The agent paces it, since only the agent has both the transfer and its link's round trip.

**Emulation.** The simulator relays byte streams, so tests need no root. It models the queue, retransmission and backoff, but no congestion control.

## Wrong guesses

- Transfers between cells were thought to be independent of the ground link. Each new peer cost a `ResolveCell` call, often on a new TLS connection.
  At 128 kb/s, 71 copies failed and 3 cells were quarantined. With addresses in the schedule, 2 failed.
- The pacer first changed its rate once in each measured round trip. A queue that grows by a second each second then blocked every decrease.
  It now uses the round trip of the idle link.
- A full update was taken to be final once its held records were marked. Later changes merge into it until it is sent, and the held
  version then replaced them. The simulation found that in 1 of 1,200 seeds.

## Not done

Each agent opens a TLS connection about every 45 s to check its certificate. See [Control bytes](#control-bytes).

## Margins

At 700 ms only 4% of the power was idle, and unfinished jobs drew no more than on an ideal link. The rest of the loss came from the margins. A change of relays delays
more than a tenth of the starts and exits, so both 90th percentiles presumably reach their cap of 2 s, which gives a padding of 8 s and a finish margin of 6 s, for jobs of 26 s.
The table has the goodput for lower caps. Each figure is one run on real processes, at a load average of 60 to 160 on 32 cores.

| Caps of the start and exit delay | Emulated link, seeds 1 and 2 | Packet proxy, seed 1 |
| --- | --- | --- |
| 2 s, 2 s (before) | 0.873, 0.867 | 0.865 |
| Samples above 2 s ignored | 0.884, not run | |
| 2 s, 500 ms | Not run, 0.888 | |
| 500 ms, 2 s | Not run, 0.884 | 0.852 |
| 500 ms, 1 s (chosen) | | 0.889, 0.867 |
| 500 ms, 500 or 600 ms | 0.898, 0.881 | 0.883 |
| 250 ms, 300 ms | Not run, 0.881 | |

Below 1 s, more exits are still unacknowledged when the run ends: 25 to 105, against 8 to 19. Runs with equal caps differ by 0.02, so the choice is weakly supported, and 0.88 is met
in one run of two. No job was fenced. Behind the packet proxy the checker is not told of the gaps, and reports late publications and reservations above a cut. With the emulated link it is told, and reports nothing.
The evaluator cannot tune this, since its agents report no round trip.

With the start cap alone, 128 kb/s gave 0.906 behind the proxy. Before either cap, 1.5 s with 1% loss and gaps of 20 s gave 0.663 on the emulated link. Neither fenced a job or had a finding.

## Control bytes

IP bytes behind the packet proxy, one run each, with one agent process a cell. The uplink leads from the ground to the platform.

| Traffic | Bytes | For 16 cells | Aim |
| --- | --- | --- | --- |
| Uplink of an idle cell | 349 a second | 45 kb/s | 4 kb/s: missed |
| Uplink of a cell with 60 jobs, at 50 ms (at 0 ms, which has no deltas) | 1,102 (1,523) a second | 141 (195) kb/s | 40 kb/s: missed |
| Uplink for the reconnection of a full cell, at 0 and 50 ms | 5.0 and 6.8 kB | | 6 kB plus the changes |
| A publication of 16 cells with equal forecasts of 26 steps | 16.0 kB before, 3.1 kB with `repeats_forecast` | | |

An idle cell's bytes are mostly the headers of two heartbeats a second and their acknowledgements, and the certificate check. 4 kb/s leaves each of 16 sessions 31 bytes a second, which is one heartbeat in
5 s and no check. That would weaken two promises: a dead cell is noticed in 3 s, and a revocation spreads within a minute. One agent process for a platform shares both, which computes to 2.8 kb/s.
A relay on board for separate processes would do the same, and is not built. The full cell needs fewer bytes for each checkpoint as well: each costs 750.

Compressing publications with gzip was rejected without a run, because the gRPC port would then accept compressed requests, [which escape the memory limit](bug-compressed-requests.md).

## A regression in restores

A cell became connected only with the heartbeat that acknowledged its schedule. Its inventory could arrive first, so a restore took the cell for
disconnected, copied no result from or to it, and ran a failed job again. An existing test on real processes showed that under the race detector.
An inventory answers the schedule, so it now counts as the acknowledgement.
