# Keeping the source's link full during an evacuation

**Problem.** The first evacuation on real processes was correct and slow: 60 jobs of 20 MB left in 42.6 s,
against a wire time of 24.0 s on a backplane of 400 Mb/s, in a fleet of four platforms.

## Roofline

| Case | Bytes over the source's backplane | Time |
| --- | --- | --- |
| Cold | All state, once | 24.0 s |
| Warm, 10% dirty for each interval | 5% on average, 10% at most | 1.2 to 2.4 s |
| Pinned | Twice as many: to the target, and from it to another platform | 48.0 s, or 2.4 to 4.8 s |

## What was wrong

The guess was the source: captures, syncs or handshakes. The meters showed its backplane at 30 of 50 MB/s,
and another platform's at 50. A move costs the target's backplane two crossings, and the repair of the
source's copy costs two more elsewhere. Four crossings on three other platforms cannot take less than
1.33 times the wire time. Besides, the search for a holder skipped the source's platform onto the next one,
which so got half of all chains.

## Each change's own gain

The cold case with one mechanism removed, three runs each, with the data in memory. All variants of a
round ran at once on a shared 32-core machine. Its load rose in the third round, whose figure is in
parentheses. Two earlier sets of rounds, at load averages of 80 to 590, were discarded: there even the
complete build took 26 to 41 s and paused jobs for up to 2.5 s.

| Build | Evacuation, s | Longest pause, s | First job running, s |
| --- | --- | --- | --- |
| Complete | 24.8, 24.9 (26.9) | 0.41, 0.37 (1.53) | 1.2, 1.1 (1.9) |
| One move at a time | 46, 46 (37) of 60 jobs after 45 s | 0.21, 0.25 (0.64) | 1.0, 1.1 (1.4) |
| Repairs do not wait for moves | 32.7, 31.3 (34.2) | 1.33, 1.36 (1.78) | 1.3, 1.2 (1.4) |
| No pre-copy | 28.0, 27.7 (36.0) | 1.11, 1.15 (1.82) | 1.1, 1.0 (1.2) |
| Moves share the link equally | 24.9, 24.7 (27.8) | 0.48, 0.58 (1.38) | 3.2, 2.9 (3.7) |
| Four moves in flight, not eight | 24.7, 24.8 (31.2) | 0.42, 0.50 (0.87) | 1.2, 1.2 (1.9) |
| Holders not spread evenly | 24.9, 24.9 (26.3) | 0.52, 0.53 (1.31) | 1.2, 1.3 (1.3) |

The even spread was the first fix tried, and gains nothing once repairs wait. Eight moves gain only when
the machine is slow. Both stayed, since they cost nothing here and the spread also balances periodic traffic.

Waiting repairs are a trade: a moved job has two healthy copies and one on the failing cell for longer. The
jobs still on that cell may have none, so they go first, but only in a shard too small to carry both.

## Pinned jobs: keep the queue where the priorities are

Pinned jobs left in 48.7 s, at the roofline, but paused for up to 1.25 s. The source sent at the link's rate
while each byte crossed twice, so the queue formed in the backplane, which knows no priorities, and each
round trip of a handoff waited behind 16 streams. Sending at half the rate left the time at 48.75 s and cut
the pause to 0.35 s. The warm pinned case went from 6.6 to 4.0 s, although the runs sent 147 and 82 MB.

## Pre-copy

A pre-copy ages while it waits for the link, and what the job rewrites meanwhile is sent twice. So a move
beyond the third starts only if its job will rewrite under 1/32 of its state before its turn. A job that
rewrites half of a copy while that copy is sent is paused at once.

The target restores the pre-copy before it sends its receipt. Before that, a cold move of 2 GB paused for
1.3 to 1.6 s, against 0.3 s for a warm one, because the restore overlapped the pause.

## At 10 Gb/s

The wire time is 0.96 s, and the evacuation first took 2.0 to 8.6 s. On one machine the link is not the limit. One disk
writes, syncs and reads back three copies of every byte, 3.6 GB. Sixteen threads that do only that, in files of 20 MB,
took 2.2 to 3.0 s. That is the roofline here.

Three alternating runs on an otherwise idle 32-core virtual machine with ext4, in seconds. The host withheld CPU time
during the first run after and the second run before. Scenarios: `umbra scenario generate evacuation --backplane 10Gb/s`,
with the cell degraded earlier and never failed.

| Case | Wire | One disk | Before (`895f614`) | After (`a477a35`) | Longest pause after |
| --- | --- | --- | --- | --- | --- |
| Cold, 60 x 20 MB | 0.96 | 2.2 to 3.0 | 4.75, 6.11, 4.12 | 2.77, 3.06, 2.77 | 0.49 |
| Warm | 0.96 | | 2.16, over 3, 1.72 | 0.86, 0.48, 0.50 | 0.24 |
| Cold, one job of 3 GB | 2.40 | 5.4 to 7.4, scaled | over 13, 9.84, 8.58 | 10.62, 7.45, 7.86 | 0.08 |

The cold case is at 78 to 86% of the disk's limit, and misses 1.1 times the wire time. The warm case misses 0.19 s: it
sends 60 MB, but the source hashes all 1.2 GB, three cells check it, and the targets restore it.

Each change alone, on 16 cores of a machine whose disk others used:

| Change | Case | Without | With | Runs of each |
| --- | --- | --- | --- | --- |
| An agent gets all cores for bulk data, not two | Cold, in memory | 3.71 | 2.27 | 1 |
| A large pre-copy goes in parts | One job of 2 GB, in memory | 5.62, 5.47 | 3.76, 3.82 | 2 |
| No pre-copy for a small state that the chain holds | Warm | 0.79, 0.88 | 0.58, 0.60 | 2 |
| Packs are written back while they fill | Cold, 16 moves at once | 3.31 | 3.38 | 1 |
| The same | Cold, with the next two changes | 3.83 | 3.27 | 1 |
| Four captures at a time, not 16 | Cold | 3.38 | 3.38 | 1 |
| Moves admitted up to 600 ms of the link | Cold | 3.38 | 3.27 | 1 |
| TLS records are batched into one system call | Cold, in memory | 2.15, 2.14 | 2.16, 2.14 | 2 |

Writing chunks in blocks, pooled buffers, the connection pool and no writeback of small source files were measured only
together: 4.04 to 3.71 s in memory, with two cores an agent.

The last five rows show no gain that one run can establish. The timeline had shown waves of 16 moves that all captured
and then all sent, so ordering them was expected to gain much; with one saturated disk it cannot. Those changes are for
cells with disks of their own, and remain unproven. Eight captures at a time raised the pause to 0.90 s.

Two guesses were wrong. The proxy was blamed for 450 to 600 MB/s, but alone it carried its cap of 1,250 MB/s before and
after, and it was a tenth of the samples in an evacuation. And tmpfs was taken for a machine without a disk limit, but
its reads and writes were 39% of the agents' samples.

### Parts

The receiver asks for chunks by digest, so a transfer needs a manifest, and a running job changes its files between a
pass that hashes and one that sends. So the capture commits a version after each sixteenth, with holes for the rest.
The transfer and the restore already skip what they have, and needed no change. Parts are sent one after another, so
the link idles while each is synced.

### Other cases

The 20 GB move was not repeated. At 400 Mb/s, one run each: 24.36 s cold, 1.90 s warm, 48.48 s pinned and 3.19 s pinned and warm, with no pause over 0.08 s.

## On separate machines

Four virtual machines of 8 cores, one for each platform, with `--direct-transfers`, at `3837bf6`. The hope was to remove the shared disk and
meet the wire time at 10 Gb/s. But their network is a tunnel that carries 0.4 Gb/s on one connection and 1.8 to 2.5 Gb/s on twelve.

| For 1.2 GB | Seconds | Longest pause |
| --- | --- | --- |
| Link: plain TCP, 12 connections from the source to the other three | 4.05, 3.81, 5.48 | |
| Disk: 15 threads write, sync, evict and read files of 20 MB | 1.30, 0.59, 0.85 | |
| Cold, backplane declared as 2 Gb/s (wire time 4.8) | 5.13, 7.10, 5.73 | 1.01, 2.28, 0.88 |
| Cold, declared as 10 Gb/s | 5.03, 7.08, 6.79, 5.21 | 1.20, 2.18, 2.59, 0.90 |
| Warm, declared as 10 Gb/s | 0.97, 0.88, 0.93 | 0.89, 0.84, 0.85 |

In the run of 7.08 s, two receivers had their jobs after 4 s, and the third was slow. Ten minutes later, six of nine such runs, of old and new builds alike, did not end
within their 8 s; the link was not measured again then. So this shows the data path near a 2 Gb/s link, and says nothing about 10 Gb/s.

It does show the next limit. The source needed 2.2 to 2.4 s to capture all 60 states, so a true 10 Gb/s link would give about 2.3 times the
wire time on these machines. System calls were 68% of its samples, and `write` into the page cache alone 36%.

| Attempt | Result |
| --- | --- |
| 12 captures at a time, not 4 | 2.58, 2.81 s against 2.35, 2.41 s. The cores were the limit, not the concurrency. |
| Read back with `O_DIRECT`, without evicting and refilling the cache | Slower. On one machine the evacuation took 5.07, 4.79, 3.97 s against 4.33, 3.26, 3.04 s. |

The source must store its own copy, because it counts as the third. Sending from the job's files while it does so would overlap the two, and remove neither.

## The CPU's roofline at 10 Gb/s

With all data in tmpfs, 30 jobs of 100 MB took 1.9 to 2.1 times their wire time on an idle machine of 8 cores, which were all busy. At 3 Gb/s they took 1.03 times.
A profile of the whole machine gave these nanoseconds for each byte of state. A core has 0.8 ns for a byte at 10 Gb/s.

| Where | Step | ns | Of which |
| --- | --- | --- | --- |
| Source | Capture, and the second read in the pause | 1.7 | `pread` 0.63, `write` 0.55, checksums 0.22, BLAKE3 0.14 |
| | Read back | 0.56 | `pread` 0.33, BLAKE3 0.21 |
| | Send | 1.4 | AES 0.38, TCP 0.31, `pread` 0.26, BLAKE3 0.18, trying to compress 0.13 |
| | Delete the state and its copy | 0.56 | |
| Receivers | Receive | 1.9 | `write` 0.72, AES 0.38, BLAKE3 0.25, TCP 0.22 |
| | Read back, and check a part's earlier chunks | 0.80 | |
| | Restore | 1.3 | `write` 0.83, `pread` 0.20, BLAKE3 0.18 |
| Harness | The backplane's proxy | 0.55 | |
| | The synthetic job's check of its state | 0.46 | |
| All | Scheduling, garbage collection, handshakes, and 68 processes at rest | 2.3 | |

So a source needs 5.3 cores for 10 Gb/s, its receivers 5 together, and a machine that runs everything 14.5. The proxy is 5% of that, and not the limit.
Three fifths of the two cells' time is the kernel's, for copies and fresh pages. On this kind of virtual machine the first use of a page also faults in the host, which
made a write to tmpfs cost 3 ns a byte. The figures above are with memory that had been used before.

More cores did not reach the target of 1.2. On 32, 60 such jobs took 1.24, 1.29 and 1.29 times the wire time, and 0.1.0 took 1.68 to 1.80. A profile of a fourth run had 29 cores busy, three
of them with other work, because tmpfs costs more when many threads use it: the writes took 5.3 ns a byte instead of 2.1, the reads back 2.4 instead of 0.66, and the deletions 2.1 instead of 0.56.
The proxy took one core. Cells with kernels of their own would not share that cost, but we have no 10 Gb/s network to show it.

| Attempt | Result |
| --- | --- |
| A stream for each 16 MiB instead of eight for each part, and frames in pooled buffers | 1.89 against 2.05 in one pair of runs, but 2.04 to 2.07 in three later runs with it, so no gain that the runs establish. Kept: a part makes two handshakes, not eight. |
| Judge a round of pre-copy by its transfer alone | 1.85 to 2.06 against 2.04 to 2.07. But the warm case on 4 saturated cores paused jobs for 0.5 to 1.0 s, against 0.5 to 0.6. Dropped. |
| Check the read back with a CRC, and send without hashing | Not built. It would save 5% of the time, and a receipt would no longer cover the digests. |

## Syncs beside an evacuation

With servers and cells on one disk, an evacuation raised the p99 of decisions to over 200 ms. A probe that overwrites 32 KiB and syncs showed why:
its p99 rose from 1.4 to about 100 ms. Dozens of packs were each written back and read ahead at once, and a sync waits for the whole queue.

One machine, four agent processes, cold, 10 Gb/s. The first three rows alternated; so did the last with the old code.

| Requests of 1 MiB in flight for each process | Probe's p99, ms | Evacuation, s | Longest pause, s |
| --- | --- | --- | --- |
| Unbounded | 101, 103, 105 | 3.48, 3.74, 3.30 | 0.58, 0.50, 0.48 |
| Four | 42, 41, 56 | 3.73, 3.42, 4.03 | 0.23, 0.23, 0.32 |
| Two (chosen) | 26, 27, 29 | 3.65, 3.71, 3.68 | 0.20, 0.20, 0.18 |
| Two, without readahead | 16 | 4.09 | 0.13 |
| Two, with `O_DIRECT` reads | 19, 25, 23 | 5.50, 5.56, 5.41 | 0.17, 0.17, 0.14 |

In `bench/tails -r 3000 -d 10 steady evacuation` on 8 cores, the p99 of decisions fell from 188, 259 and 185 ms to 68, 74 and 50 ms.

The bound slowed one object of 1 GiB: through two hops it went at 256 to 359 MB/s instead of 423 to 451. The customer's states are that large, on
cells with disks of their own, and there the rescue matters most. So only versions of up to 64 MiB are paced, and a large move still delays the
syncs of a server that shares its disk.

The final code (`ef3db4c`) alternated with the unpaced one while the disk was busier: 4.38, 4.04, 4.15 s against 4.11, 3.93, 3.44 s, with the
probe's p99 at 33 to 38 ms against 100 to 130. Over both series, pacing makes this evacuation 5 to 10% slower.
