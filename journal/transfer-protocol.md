# Transfers: the receiver asks, and four streams carry

## Problem

A transfer must reach 10 Gb/s (1,250 MB/s) with TLS and verification, never heat its receiver past a
limit that changes while it runs, and yield to more urgent ones. A source must send each byte once
although three cells need it.

## Requests are the credit

Reading slowly does not limit what crosses the wire: the socket buffers of both ends and of anything in
between fill at full speed first, and that is megabytes. So the receiver requests chunks by digest, 10 ms
of its permitted rate at a time, and a sender sends nothing else. That one mechanism is also the
deduplication, the resumption and the way to spread work over streams, and a push and a fetch differ only
in who dials. It costs 32 bytes for each chunk.

A hop in a chain is an ordinary sender that reads from its own unsealed packs. A slow third cell
therefore does not slow the second, and a failed one does not fail it.

Strict priority means that a transfer may rightly get nothing for minutes, so silence cannot be what
shows a dead peer. Both sides send heartbeats.

gRPC was not tried. Its flow control would have been a second window under this one.

## Roofline

A byte is hashed three times on one hop (the sender's read, the receipt, the read back from disk),
encrypted, decrypted, written and synced. The disk bounds it: 1 GiB and one `fsync` ran at 1,699 and
1,908 MB/s, and at 604 in the first run. All cells of the benchmark share
that disk, so two hops have half of it.

## Each change alone

`go test ./internal/checkpoint -run '^$' -bench . -benchtime 2x`, 1 GiB, TLS on loopback, ext4, on a quiet
32-core AMD EPYC virtual machine. Each row changes one constant; three alternating runs, in MB/s.

| One hop | Runs | Median against the design |
| --- | --- | --- |
| The design | 1,339, 1,401, 1,362 | |
| One stream, not four | 442, 443, 415 | 0.32 |
| Packs sealed at the end, not every 32 MiB | 881, 907, 855 | 0.65 |
| One open pack, not four | 1,218, 1,268, 1,298 | 0.93 |
| Read back from the page cache, not the disk | 1,453, 1,486, 1,401 | 1.07 |
| Eight streams | 1,612, 1,623, 1,460 | 1.18 |

| Other paths | Runs |
| --- | --- |
| Two hops, on one disk | 763, 842, 789 |
| Capture of new data | 1,413, 1,871, 1,593 |
| The same with one worker, not 16 | 941, 952, 855 |
| Capture of a file that was touched but not changed | 16,376, 17,214, 16,483 |
| The same with one worker | 1,892, 1,940, 1,691 |
| Capture of a cached file | 10.0, 10.6 and 12.7 ms |
| Restore, without a sync | 508, 2,816, 2,645 |

One stream was expected to carry about 1 GB/s, as bare TLS does. It carried under half, because one
goroutine decrypts, hashes and writes in turn. Eight streams are faster still, but four exceed the link,
and each stream adds a window by which a delayed sender can burst. An honest read back costs 7%.

The first attempt to measure the open packs ran on a shared machine, where one binary gave 657 to
896 MB/s. Those runs decided nothing.

## The pause of a move

A move of a 2 GB program paused it for 1.3 to 1.6 s when no cell had a copy, and for 0.3 s when one had.
The last delta was the same in both. The target was still restoring the pre-copy when the source paused.
The target now withholds its receipt for a pre-copy until it has restored it, and the cold pause measured
0.47 s on the quiet machine and 0.64 s on the shared one.

What remains is hashing the files that the job has written. Capture, transfer and restore of one job do
not overlap, so a single cold move takes several times its wire time; an evacuation overlaps those of
different jobs.

## 20 GB

`BenchmarkMove` with one file of 20 GB that the job keeps writing, two cells, and a 10 Gb/s backplane. No
disk at hand had the 80 GB that this needs, so it ran in tmpfs, once, on a shared machine with a load
between 100 and 300. The job checked its state after the second move.

| Move | Time | Pause | Peak RSS of an agent |
| --- | --- | --- | --- |
| First: nothing captured before | 100.1 s | 2.22 s | 107 MiB |
| Second: captured, but no copy on the target | 43.5 s | 2.14 s | 107 MiB |

The wire time is 16 s. By the directory sizes, sampled every 5 s, the first move spent about 11 s
capturing, 32 s transferring and 54 s restoring; the second about 20 s and 21 s on the last two. With 2 GB the
agent's peak was 79 MiB, so ten times the state took 28 MiB more.

Two earlier attempts gave nothing. One ran out of time; it created its state with a single reader of
`/dev/urandom`, which gives 230 MB/s. The other filled the disk; the move retried until there was room, and then committed.

## Small transfers

A result of 300 bytes cost two TLS handshakes and about six round trips on each hop. In an eclipse wave on a slow host,
1,650 jobs ended within 3 s, and their results took 2.3 to 3.1 s to commit.

| Option | Verdict |
| --- | --- |
| Put a small result in the ledger | A second way to store and read outputs, and more memory on every replica for the retention. |
| Multiplex streams on one connection | A second window under the requests, and a queue that ignores priorities. |
| Keep a connection after a push, and put a small version in its offer (chosen) | A late heartbeat is harmless, so reuse needs no new message. |

A pool is useless if every object has other holders, so the small objects of a cell all get the same two. An offer
carries 4 KiB without credit, about what the handshake did. The sync of the store's directory now overlaps those of the files.

| Measure | Before | After | Note |
| --- | --- | --- | --- |
| `BenchmarkCheckpoint/64kB`, ms | 19.5, 18.4 | 10.0, 10.1 | All changes |
| `BenchmarkCheckpoint/20MB`, ms | 72.5, 73.2 | 47.8, 48.1 | All changes |
| The same two, ms | 19.2, 19.6 and 79.2, 75.9 | 11.9, 12.2 and 56.4, 59.0 | The pool alone |
| One hop of 1 GiB, MB/s | 1,151, 1,152 | 1,595, 1,314 | All changes |
| Exit to commit with state, 640 cells, median and 90th percentile, ms | 62, 2,174 | 26, 99 | One run each, on differently loaded CPUs, and the planner changed too |
| Committed start to running instance, the same runs, ms | 9.7, 33 | 5.6, 14 | |

The small offer, the shared holders and the overlapped sync were not measured alone.

### The pool's descriptors

Each cell kept up to 64 dialed connections for 3 minutes, and any number of accepted ones. Each also held two of the proxy's
descriptors. A run of 6,400 cells exhausted a limit of 20,000 and left 1,486 results uncommitted: the retries failed until the idle connections expired.

A shorter idle timeout only moves the fleet size at which that happens. So each holder of descriptors now bounds its own. An agent
process has one pool for all its cells and both ends, of a quarter of `RLIMIT_NOFILE`. The proxy relays with at most half of its
descriptors; when full it closes the connections that have been silent for longer than a heartbeat, and makes new ones wait. A dialer already
repeated a push on a connection that turned out closed.

The wave on 640 cells in 20 processes, seed 3, under `ulimit -n 1500`. Both builds ran at once on an overloaded host, so only the counts mean anything:

| | Simulator's peak descriptors | "too many open files" | Failed replications | Stuck tasks |
| --- | --- | --- | --- | --- |
| Before | 1,500 | 411 | 8,052 | 1,046 |
| After | 786 | 0 | 0 | 0 |
