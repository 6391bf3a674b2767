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

## What is left

At 10 Gb/s the wire time is 0.96 s and the evacuation took 2.2 to 2.7 s with the data in memory, and 8.6 s
on a loaded disk. On one machine, one disk then takes three synced copies and a restore of every byte, and
its cores also do the encryption of both hops and the proxy. Each transfer opens its own TLS connection, so
a handoff is a long series of round trips, and its pause grows with the machine's scheduling delay.
