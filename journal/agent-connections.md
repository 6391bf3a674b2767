# One connection a cell, or one relay a platform

## Problem

With 64,000 connections the p99 was 100 to 300 ms, against 32 to 43 with 75 ([scale-out.md](scale-out.md)). A leader then has about 4,000 sessions.

A profile of one such leader at 2,700 requests a second showed no single cost. A third of its time was the Go scheduler, and a sixth system calls: it passed about
28,000 small messages a second, each through three goroutines, and 20,000 of them were keepalives and their answers. The largest part of its heap, 128 MB, was
gRPC's read buffers.

## Options

| Option | Verdict |
| --- | --- |
| Keepalives slow from 0.4 to 0.9 s between 1,600 and 3,600 sessions | Kept. We had dropped this because an agent would notice a silent leader later. In such a shard its timeout is already extended by up to 6 s, and a cell is unreachable only after 3 s. |
| An empty request waits for the loop's next step, and does not wake it | Kept |
| No read buffer above TLS, which has its own | Kept |
| A protocol of our own for sessions | Kept later, when a full fleet showed a larger gain; see below |
| One relay a platform | Measured, not built |

To the servers, a relay is one session for the 16 cells of a platform, which `umbra agent --cells-per-session 16` produces. The measurement leaves out the relay's own hop.

## Results

One shard with 4,000 cells and 240,000 waiting tasks, 40 s at 2,700 requests a second. Servers, fleet and load had five machines of 8 cores. Three sets of machines each ran all
four variants, in different orders. An agent process had 64 cells.

| Variant | p99, ms | Worst 10 s, ms | The leader's cores | The leader's MiB |
| --- | --- | --- | --- | --- |
| 8aa8782 | 22, 63, 12 | 36, 144, 31 | 2.12, 2.38, 1.99 | 1,178, 1,212, 1,189 |
| The commit before the three changes | 24, 166, 16 | 32, 209, 22 | 2.16, 2.89, 2.11 | 1,289, 1,297, 1,217 |
| With them | 17, 29, 13 | 23, 42, 15 | 1.91, 2.45, 1.89 | 1,076, 1,072, 1,084 |
| With them, and one session a platform | 15, 21, 15 | 17, 24, 16 | 1.60, 2.14, 1.56 | 924, 985, 943 |

The three changes were not timed apart. The buffer accounts for 128 of the 130 to 220 MiB.

A relay would save another 0.3 cores and 90 to 150 MiB a leader, and at most 8 ms of p99. It would also be a process whose failure disconnects 16 cells, and whose certificate
must speak for all of them. So each cell keeps its connection. A platform that runs one agent for all its cells already has the relay's figures.

Much of the earlier 100 to 300 ms was probably the harness. Each connection carried the certificate of a process with 430 to 850 cells, and the collector marked those names.
With 64 cells a certificate, 8aa8782 itself had 12 to 63 ms.

## Frames instead of HTTP/2

Those runs had an empty fleet. A full one allocates 120 MB a second a server, and a mark then came every 2 s. Execution traces of a leader showed the whole tail in the
marks: in each 100 ms of one, goroutines waited 8 to 24 s in all for a processor, against 0.5 s outside. The runtime charges a goroutine's first allocation in a
mark at least 64 KiB of scanning. Each message of a gRPC session passes three goroutines that allocate, so thousands of them did half of the marking at once, on every core.

A session is now length-prefixed messages on its TLS connection (`base/framed`). The server still runs the generated handler and the same interceptor. A send
allocates nothing, and an empty request reuses its message. The table has 3 servers, 12,800 cells and 8,000 requests a second at 1.2 times the budget, one run each on the same machines.

| Sessions | p99, ms | Assists in a mark, CPU ms | Stacks, MB |
| --- | --- | --- | --- |
| gRPC, one a cell | 93 | 110 to 610 | 35 |
| The same without collections; a host withheld 10% of one server | 82 | | |
| gRPC, one a platform, as with a relay | 46 | 5 to 18 | 2 |
| Frames, one a cell | 55, and 49 on a later build | 9 to 150 | 22 |

So frames recover about four fifths of what a relay would, without its failure domain. The run without collections misled us for a while: it touches new memory all the time, and
its loops took 60% longer. What remains is one allocation in `crypto/tls` for each record that it reads, and the packets, which a relay would merge.
