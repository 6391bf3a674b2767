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
Each record is compressed against its own previous version instead, and only beyond 20 ms, since that costs CPU time and a copy of each record.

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

Publications are sent whole. Each agent opens a TLS connection about every 45 s to check its certificate. A new leader knows no round trips, so on a
slow link cells are `UNREACHABLE` for some seconds after an election, and a gap that spans one gets no allowance before early recovery.

## A regression in restores

A cell became connected only with the heartbeat that acknowledged its schedule. Its inventory could arrive first, so a restore took the cell for
disconnected, copied no result from or to it, and ran a failed job again. An existing test on real processes showed that under the race detector.
An inventory answers the schedule, so it now counts as the acknowledgement.
