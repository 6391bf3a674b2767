# Failover after a crash, step by step

## Problem

The longest gap in answers after the leader's SIGKILL must be at most 70 ms, at 400 requests a second with
640 agent processes. It was 78 to 123 ms on a contended host, although three replicas in one process fail
over in 6 ms. We lined up the servers' logs and the client's history for five crashes, in ms after the signal:

| Crash | First follower sees a reset | Second follower | New leader is ready | Answers resume |
| --- | --- | --- | --- | --- |
| 1 | 90 | 90 | 97 | 102 |
| 2 | 21 | 50 | 76 | 93 |
| 3 | 18 | 30 | 50 | 64 |
| 4 | 22 | 50 | 77 | 93 |
| 5 | 28 | 50 | 62 | 78 |

## The order in which sockets close

The kernel frees the dead process's memory first, which takes 10 to 30 ms, and then releases its files one
at a time. Each agent's socket wakes a process, so 640 of them take up to 70 ms. A test program with 600
connections showed that the order is by descending descriptor: the oldest connections, which are the peers',
come last. A connection with a second descriptor at 4,000 came first (71 ms after the signal, against 141 ms
for its neighbor).

| Option | Verdict |
| --- | --- |
| Duplicate the peers' and clients' sockets at high descriptors | Kept. It needs no change in any client, and without the undocumented order only speed is lost. |
| Campaign after 30 ms of silence | Not built. A dying process and a busy one both still acknowledge TCP segments. |
| Hedge a client's call after 25 ms | Not built. It helps only the Go client, and doubles the load in every short stall. |
| A watchdog process, or a thread with its own descriptor table, which would not wait for the memory | Not built. It would save the remaining 10 to 30 ms, for a second process or for a thread that the Go runtime cannot safely use. |

## Changes

Seven crashes a run, on a contended host. Times are ms after the signal.

| Change | Ready | Answers resume | Longest gap of the run |
| --- | --- | --- | --- |
| None (five crashes) | 50 to 97 | 64 to 102 | 100 |
| Duplicated descriptors, and the two election changes below | 14 to 27 | 25 to 49 | 50 |
| Links to every possible leader stay open | 20 to 39 | 26 to 59 | 75 |

- A pre-vote that overtakes a follower's own reset was ignored, and repeated a tick or two later. It is now
  kept, and answered when the reset arrives.
- A first candidate with a shorter log cost the second one its whole rank interval of 20 ms. That turn is now skipped.

Those two were not timed apart from the descriptors. Their tests elect a leader without any tick, where the old code needed one.

**A wrong guess.** We blamed the 10 to 29 ms from readiness to the first answer on a follower's TLS handshake
with the new leader. Open links gained nothing measurable on loopback; they stay because a handshake is three
round trips between sites. Timestamps inside the server showed the real cause. The new leader began with the
planner's ticks, whose work accumulates on a follower, and up to three of 10 to 15 ms each ran before the first
answer. Its first tick now waits 20 ms.

With all of these, on a quiet 32-core machine, three alternating runs of three crashes each:

| | Longest gap, ms |
| --- | --- |
| Before (895f614) | 44, 65, 64 |
| After (2982164) | 21, 27, 19 |

On a contended host the longest gap is no longer the failover. It comes 0.3 to 1.1 s later, when 640 agents
shake hands on the servers' own CPUs and take 11 of 16 cores: 71 to 115 ms in three runs.

## Partitions, and no spurious elections

Five isolations of the leader, with 640 agent processes, gave a longest gap of 718 ms.

With 80 ms round trips on every connection (a delaying proxy in front of each server), 90 s at 400 requests a
second and 90 s at 5,000 ended in the term in which they began, on a host with a load average of 140. A run
that overloaded the leader at 30,000 requests a second (p99 5.8 s, 190,841 retries) also stayed in its first term.

## Starvation

Starved servers had held unprovoked elections and taken 15 s to commit limits, and we expected the first to
cause the second. It does not. We ran 128 cells at 80 requests a second on 2 or 4 CPUs, with busy loops for 25 s:

| Busy loops a CPU | Elections | Slowest publication |
| --- | --- | --- |
| 10 | 0 | 0.25 s |
| 30 | 0 | 14.7 s |
| 75 | 2 | 20.5 s |
| 100 | 0 | 18.7 s |

Pre-votes protect the leader as long as one follower hears it. The leader just lacks the CPU time for its load,
and every agent's session times out and reconnects. Two later runs with the agents' longer backoff took 16 and
22 s, against 5 and 11 s without it, all under other load that we did not control. So we changed no timeout:
a longer one would only delay the replacement of a leader that is starved alone. The server's systemd unit
now has the highest `CPUWeight`, whose effect was not measured.
