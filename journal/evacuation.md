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

### Not measured

No evacuation has run at 10 Gb/s with a machine for each cell, and the 20 GB move was not repeated. One proxy cannot
carry a fleet's traffic between machines; `umbra simulator --direct-transfers` exists for that measurement.

At 400 Mb/s, one run each: 24.36 s cold, 1.90 s warm, 48.48 s pinned and 3.19 s pinned and warm, with no pause over 0.08 s.
