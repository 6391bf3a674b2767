# Starvation was a metastable failure

## Problem

Two runs of the wave on an overloaded host had collapsed to a goodput of 0.16 and 0.19 ([margins.md](margins.md)), and we had called starvation a fault that the promises do not cover. It cannot
keep deadlines. But the system should do as much work as its CPU time allows, and we had never checked that.

## Reproduction

The wave (seed 31, 640 agent processes, 400 requests/s, 150 s) ran on two virtual machines of 8 cores, each alone. Each figure is one run, and the machines' speed varied by about a factor of two.

| For 40 s | Longest gap in answers | Goodput |
| --- | --- | --- |
| 64 writers that sync 128 MB each | 1.9 s | 0.930 |
| Every server's syncs take 1.5 s | 1.5 s | 0.914 |
| 200 busy loops on the host | 14 and 38 s | 0.767 and 0.660 |
| The three servers on one core with 8 busy loops | 42, 41 and 42 s | 0.776, 0.759 and 0.758 |

Disks degraded in proportion. CPU time did not: in the first run of the last row, the leader stayed in office and committed nothing for 35 s. We had expected an election storm or mass fencing. There were
few elections, and no cell was fenced while the servers were starved. The cause was a feedback loop.

1. One stall of a few seconds makes every call hedge to all servers, and all 640 agents reconnect.
2. Each attempt and each handshake is a goroutine. Go has no priorities, so the shard's loop waits behind all of them after every preemption. Even after the first two changes below, a trace showed it
   with 32 turns in 8 s, behind 100 to 1,700 runnable goroutines.
3. Every call then reaches its timeout and is resent, with the 400 new ones of each second.

The test for metastability is a trigger that ends. The servers share one core with one or two busy loops for 80 s, and with 30 more for only the first 8 s.

| Change, each added to those above | Answers a second after the trigger | Limits acknowledged after the trigger | Goodput |
| --- | --- | --- | --- |
| None | 7 and 12 | None, and one | 0.488 and 0.541 |
| A pacer, credits for resends, longer timeouts in agents | 130 and 160 | Mostly in 2 to 6 s; none for 35 s in one run | 0.649 and 0.652 |
| A slow round shrinks the pacer's next batch | 170 and 190 | Mostly in 1 to 3 s; none for 15 s in one run | 0.640 and 0.656 |
| Every resend needs a credit during a backlog, and a client returns to a leader that answers | 330 and 230 | Mostly in 1 to 2 s, and in every 5 s | 0.726 and 0.617 |
| Late alarms get more of a tick | 380 and 300 | The same | 0.735 and 0.618 |

- **The pacer** sends every 128th call and every fourth handshake to the end of the run queue, and holds the others behind it. It needs no estimate of capacity, and an idle server hardly notices it.
- **Credits** allow a client two resends for each answer, and 20 trials a second. A fixed retry budget would either slow a failover at a high rate or permit a storm at a low one.
- With 8 busy loops, credits alone left a gap of 39 s, the pacer alone 8.5 s, and both 5.5 s. Credits shortened the recovery: with the pacer alone the backlog had not drained 15 s after the end.
- **Alarms** had one tick of each turn. Once more submissions got through, rejections fell behind them, and up to 886 tasks stood past their deadline. None did in the last row's runs.
- **Agents' timeouts** first grew after any timeout. A review showed that with two silent servers of five, a cell could then be fenced before it found the leader. They now grow only for a leader that a peer has just named.
  In its first form, the change let 30 to 50 sessions return in some 5 s periods, where at most 18 had.

## What remains

The 8 s of the trigger still made limits late in every run, which the checker reports under P2. The servers also still do less than their CPU time would allow. Sessions return at about a dozen a second, and a cell without one gets no work. Calls that followers forward bypassed the leader's pacer; [they no longer do](leads-consensus.md).
With 200 busy loops on the whole host, where agents and clients starve too, the second row's code still had a gap of 17 s and a goodput of 0.691. In every run with the pacer and credits, latency was normal within about 20 s of the end.
We do not know whether the two original collapses were this one, since their histories are gone.

## Slow disks

Equal delays on every disk were harmless. Random ones were not. In the simulation, with each sync drawn from a range, over 10 seeds of 60 s:

| Sync | Time with a ready leader, before | Longest gap in commits, before | After |
| --- | --- | --- | --- |
| 0.25 to 1 s | 100% | 1.1 s | The same |
| 0.5 to 2 s | 15% | 23 s | 100%, 1.9 s |
| 1 to 4 s | 13% | 36 s | 100%, 3.5 s |

A follower whose write had just begun looked healthy, so the leader stepped down for it. Candidates then campaigned 20 ms apart and retried faster than their own syncs. Replicas now report how long
their recent writes took. A leader yields only to a majority that is four times as fast, and the delays of an election include the replica's own write time. The two were not measured apart.

Round trips that vary up to several seconds still leave a leader only 46 to 85% of the time. We left that, since a longer election timeout would cost every real failover.
