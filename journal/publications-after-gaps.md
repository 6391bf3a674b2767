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

## What remains

`long-gap-delays-cut` stays open. A gap of 10 s ends the connections, and a new one needs 3.5 round trips until its first call arrives: one each for TCP, TLS and the server's HTTP/2 settings.
That is 2.5 s at 700 ms, after up to 2 s until the next SYN, and 5.25 s at 1.5 s, which the expected failure shows. Slow start adds to it with the size.
Two designs could close it, and neither is built: a transport that sends data with its first packet, and a message of one segment with only the cuts, on a connection of its own.
