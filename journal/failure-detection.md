# A timeout that follows recent delays

## Problem

A leader that is paused or silently cut off resets no connection, and cost 720 ms: the followers' fixed timeout of 700 ms, and an election.
The goal is 250 ms on a local network, without a spurious election at saturation, on an overloaded host or at 80 ms round trips.
No constant does both. Traces of loaded servers had shown runnable goroutines waiting for up to 110 ms ([scale-out.md](scale-out.md)).

## Options

| Option | Verdict |
| --- | --- |
| A shorter constant, with a flag for slow networks | Not built. The same cluster is quiet in one minute and starved in the next. |
| TCP keepalives, or `TCP_USER_TIMEOUT` | Not built. The kernel of a paused process still acknowledges. |
| A phi-accrual detector | Not built. It assumes a distribution, and these delays are rare spikes, such as a collection's, far outside a fitted one. |
| A multiple of the recent peak delay | Kept |

The timeout is four round trips plus five times the peak delay, within 150 and 700 ms. The peak covers the gaps between a leader's
messages and the lateness of the follower's own ticks, and decays with a time constant of 8 s. Heartbeats come every 30 ms instead of 50.
A gap of over 700 ms is a failure, and is ignored: otherwise a leader that returned from a pause would refuse the next pre-vote for half a minute.
A leader that was replaced while it was only slow still sends a heartbeat, which raises the timeout.

It first had a constant term of 60 ms too, so any delay above 15 ms, such as a collection's, lengthened the next failover. The peak is also reset while a server loads: a restart had left it at up to 375 ms, and the timeout above its minimum for 25 s.
The price is that a first stall of over 150 ms, with no smaller one before it, replaces a live leader.

## Three other timeouts would have hidden the gain

| Timeout | Was | Is |
| --- | --- | --- |
| A unary call goes to a second server | 400 ms | 100 ms plus four times the mean latency, at most 400 ms |
| A stream probes its own server, and gives it up | 200 and 400 ms | After 100 ms it also polls another server, and leaves once that names a successor |
| A server that does not host the shard gives up its link | 700 ms | The new leader announces itself on every link |

Each row's gain is the difference of its timeouts; we did not time them apart. An agent still takes 1.5 s or more to leave a silent leader, which delays exits and no decision.

## Results

The leader was stopped for 2 s at 400 requests a second, with a million waiting tasks. Servers, fleet and load had five machines of 8 cores, with round trips of 3 ms.
Each column is one set of machines, which ran both builds. The figure is the longest gap in answers, in ms.

| Build and protocol | First set | Second set | Third set |
| --- | --- | --- | --- |
| 8aa8782, unary | 719 | 723 | 723 |
| 74320c3, unary | 176 | 178 | 176 |
| 8aa8782, streamed | 725 | 715 | 741 |
| 74320c3, streamed | 191 | **268** | 193 |

We did not trace the 268 ms; with the constant term, a delay of 33 ms would explain it. On one machine, three pauses in a row took 167, 179 and 171 ms.
Without that term, three streamed runs of two pauses each gave 211, 201 and 204 ms, against 744, 740 and 733.
The roofline of this design is the minimum timeout, a tick, and an election of three round trips and two syncs: about 170 ms.

## False suspicions

| Condition | Elections | Timeouts of one follower |
| --- | --- | --- |
| 80 ms round trips for 5 minutes, one of them at five times the rate that the shard sustained | 0 | 0 |
| A shard that left 56,000 requests unanswered at saturation, on separate machines | 0 | Not counted |
| A host with a load average of 150 to 270 on 32 cores, 4,000 connections and a p50 of 13 s, for 2 minutes | 0 | 0 |
| 15 shards at [full load](full-load.md), two runs | 0, besides those of the destroyed server | 1 |

At full load the delays are real, and so the timeout is long. The destroyed server was replaced after 672 ms in one run and 447 ms in the other. An election waits for the
longer timeout of the two followers.

## Slow disks

The new heartbeat interval changed the simulation's random streams, and `TestSlowDisksOnEveryServerCauseNoElectionAndPreventNone` failed. It had passed by luck. With syncs of up to 2 s,
a candidate's vote request waits for its own sync, and its peers, who saw no campaign, started competing ones.

| Variant | Seeds without a leader after 11 s |
| --- | --- |
| Before, with the fixed timeout | 21 of 150 |
| Pre-votes are answered without waiting for earlier syncs | 15 of 200 |
| A pong says that its sender is a candidate, and peers wait for four syncs | 13 of 200 |
| Both | 2 of 200 |

We had put the last two down to a snapshot. Traces of 600 seeds showed otherwise: 7 of their 8 failures needed a second election, because the first was abandoned or its winner deposed. A candidate's timeout was a multiple of its own
recent syncs, which can be a quarter of the next ones. It then started a pre-vote, which discards the votes that are still being synced.

| Variant | Seeds without a leader after 11 s |
| --- | --- |
| As above | 8 of 600 |
| Those who await an election ignore pre-votes until their vote timeout | 38 of 600: the candidate still gave up, and its voters now ignored its retry |
| Also, a pong says that a vote is unsynced, and the candidate waits for that evidence instead of an estimate | 2 of 600 |
| Pre-votes are ignored only during those syncs | 6 of 2,000 |

The third variant had a fault that 3 of 30,000 random seeds found. All rivals were released when the last timeout ended, so at round trips of 80 ms every split vote caused the next, with doubling timeouts.
After a partition, 14 of 300 elections took from 2 to 9 s; now none takes 2 s (`TestSplitVotesOnSlowNetworkDoNotRepeat`), and 60,000 random seeds pass.

All six remaining seeds elect a leader at the first attempt, within 6.6 s. Their logs retain at most 2 KiB, so its only voter then needs a snapshot, whose syncs the 11 s do not allow for.
In production that took only a lag of 64 MiB, because a follower kept no log for its peers. It now keeps as much as a leader.

The audit found a second fault of that wait. With one of five servers down and another's disk full, a candidate that a healthy follower had refused waited for the vote that could never be synced, and ignored the
follower that could win: the shard had no leader for 8 s. A candidate now waits only if the voters with fast disks are no majority by themselves, and never for a failed write (`TestCandidateDoesNotWaitForStalledMinority`).
Counting every healthy disk instead failed 36 of 2,010 slow-disk seeds, because a slow disk is healthy between its syncs.
