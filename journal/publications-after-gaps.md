# Publications after a gap

**Problem.** With the kernel's TCP, a round trip of 700 ms and a gap of 2 s every 15 s, the slowest publication [took 6.4 to 7.9 s](link-measurements.md). The emulated link, which has no congestion control, did not show it.

**Cause.** Samples of the publisher's sockets, four a second, showed it. A platform's publication was 8 to 16 kB. A gap ends in a retransmission timeout, after which the window is one segment, and grows slowly from a threshold of 4 to 7.
Later publications and their resends to the other servers queued behind it, up to 50 kB on one socket. A cancelled call does not leave the kernel's buffer.

**Fix.** A hardware node compresses the cells of a publication with Zstandard, into a field of the request. The server bounds the result by the size of an uncompressed request, and only publishers reach that code.
gRPC's own compression would be [open to every caller](bug-compressed-requests.md). The wave's publisher sent 125 to 155 kB instead of 935 kB.

## The wave

Real processes ran behind the packet proxy, with one publisher for four platforms. Times end with the acknowledgement. P2 counts from the contact, but the checker is not told of the proxy's gaps.

| Commit, seed | Slowest from its change | From the contact | `late_publication` | `reserved_over_limit` | Goodput |
| --- | --- | --- | --- | --- | --- |
| 560e578f, 203 | 6.5 s | 5.7 s | 9 | 10 | 0.896 |
| 5a6cfc80, 201 | 5.0 s | 2.6 s | 0 | 0 | 0.892 |
| 5a6cfc80, 202 | 5.2 s | 3.1 s | 2, each with its gap | 0 | 0.909 |
| 5a6cfc80, 203 | 4.0 s | 2.9 s | 0 | 0 | 0.897 |

A first run with compression took 6.2 s from the contact, at a goodput of 0.867. It shared its four cores with three other fleets and with compilers, and its decisions on the local link took 2 s at the 99th percentile, against 9 ms in the last three rows.

## The example adapter

Twelve adapters each published a ramp of 16 cells with 26 forecast steps once a second, over their own links of 700 ms and 250 kb/s. The forecasts of a platform were equal, or had random values for each cell, which compress only to 6 kB.
The table has the gaps after which a limit committed over 5 s after both its change and the contact, of all gaps, and the longest such time. The second row sums three runs, and the next two rows two and one.

| Publisher | Equal, gaps of 2 s | Equal, 2.5 to 22 s | Random, 2 s | Random, 2.5 to 22 s |
| --- | --- | --- | --- | --- |
| Before | 0 of 14; 2.7 s | 1 of 27; 5.2 s | 16 of 20; 9.1 s | 19 of 23; 12.7 s |
| Compressed (chosen) | 0 of 37; 3.9 s | 5 of 126; 6.3 s | 0 of 50; 4.1 s | 42 of 119; 7.6 s |
| And `TCP_THIN_LINEAR_TIMEOUTS` | 0 of 37; 3.6 s | 1 of 70; 5.1 s | 0 of 50; 4.9 s | 22 of 64; 8.1 s |
| And that with a call timeout of 30 s instead of 3 | 0 of 23; 3.2 s | 3 of 43; 5.5 s | 0 of 30; 3.9 s | 8 of 41; 6.2 s |
| Compressed, and `TCP_RTO_MAX_MS` of 1 s | 0 of 14; 2.8 s | 1 of 27; 5.2 s | 1 of 20; 5.3 s | 7 of 23; 7.0 s |
| Compressed, 1.4 s, and the timeout of 30 s | 0 of 23; 2.8 s | 2 of 43; 5.5 s | 1 of 30; 5.2 s | 9 of 41; 6.1 s |
| Compressed, with retries after 50 ms and redials after 200 ms; gaps of 9 to 18 s | | 1 of 56; 5.4 s | | 21 of 55; 7.5 s |

**Wrong guesses.** TCP's backoff was taken for the main cause, but bounding it changes little. Neither does the client's own backoff: without the last row's changes, the same gaps gave 1 of 56 and 22 of 55.
The longer timeout queues fewer resends, but then sends an older state after a reconnection. None of these was kept.

## Reconnecting

A gap of 10 s ends the connections. A new one needed 3.5 round trips until its first call arrived: one each for TCP, TLS and the server's HTTP/2 settings. Before that came up to 2 s until the next SYN, and gRPC's backoff.

**Fix.** A hardware node begins a new dial every 500 ms, without a backoff while nothing answers. It also reads an empty `SETTINGS` frame of its own first, so that gRPC sends the call with the end of the TLS handshake, as HTTP/2 allows.
That is safe only because a node's connection always reaches grpc-go, which ignores the extra acknowledgement. Publishing through the JSON gateway would save the same round trip, but needs a second client with its own failover.

Forty nodes without connections each published 16 cells with 26 steps to three servers, with the adapter's timeout of 3 s. The kernel's TCP ran through a TUN device that delayed each packet, and dropped all until a random time 6 to 19 s after the start. The rate had no limit.
Each entry is one run: the median and the longest time from the contact to the commit, and how many exceeded 5 s.

| Publisher | 700 ms, equal | 700 ms, random | 1.5 s, equal | 1.5 s, random |
| --- | --- | --- | --- | --- |
| Before | 3.8, 4.6 s; 0 | 4.0, 4.9 s; 0 | 7.5, 8.3 s; 40 | 7.9, 9.3 s; 40 |
| Overlapping dials, and no wait for settings | 2.1, 2.6 s; 0 | 2.1, 3.5 s; 0 | 4.2, 5.9 s; 8 | 4.3, 7.9 s; 13 |
| And each dial abandoned after 1.9 s | | | 4.1, 4.3 s; 0 | 4.2, 5.8 s; 7 |
| Instead, a dial of over 1.9 s yields to a later one (chosen) | 2.0, 2.3 s; 0 | 2.0, 2.3 s; 0 | 4.1, 4.3 s; 0 | 4.1, 5.7 s; 7 |

The second row's tail came from old dials: Linux starts with a window of one segment once it has repeated a SYN twice. The third row would never connect at a round trip above 1.9 s.

With one follower silent for good, the chosen row was within 0.2 s of these figures, with 8 late ones in its last column.

**Cost.** Two SYNs a second to each server during a gap, besides their repetitions.

**Tests.** `enroll.TestDialSucceedsSoonAfterAGap` and `server.TestHardwareNodePublishesWithoutAwaitingTheServersSettings`.

## What remains

`long-gap-delays-cut` stays open. A large publication needs further round trips, and a gap that leaves the connection open still waits for TCP's recovery, which was not measured again.
A publisher with a token uses the public client, whose connection may end at a proxy that refuses the extra acknowledgement. It needs 5.25 s at 1.5 s, which the expected failure shows.
A message of one segment with only the cuts, on a connection of its own, could close the rest, and is not built.
