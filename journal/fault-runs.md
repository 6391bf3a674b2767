# Fault runs on real processes: what they found

## Method

Faults need no root, so that they run in CI and in the demo. Isolation is a connection wrapper that holds bytes, end of
file and `Close` until the link returns; a firewall rule would need root, and a closed socket would tell the peer at once,
which a lost link does not. A process has one injector. Per-cell faults inside a multi-cell agent were dropped in
favour of giving each fault's target its own process, which kills and pauses need anyway.

## Faults found

| Finding | Root cause | Fix |
| --- | --- | --- |
| P2 in the first demo: 1,220 W reserved where the cell had 1,188 W | The simulator sampled a rising ramp later than its own forecast rose, and the ledger booked on the forecast. | Resample at each forecast step, and let forecast rises start 200 ms late. |
| P2 on the wave, by 2 to 20 mW, 463 times | The published limit was evaluated a fraction of a millisecond after the applied one, on a rising ramp. | Publish at most what is applied. |
| P4: deferrals that stood up to 4.6 s after the deadline | Fencing a cell deferred its jobs, and only the next transaction rejected those without time left. | Reject in the fencing transaction. |
| A job that had exited missed its deadline by waiting 4.4 s to commit | One designated holder was isolated, and was replaced only after a timeout. | Replace an unreachable holder when a commit waits. |
| P2: one publication took 13.8 s with commits of 1 to 2 s | The client cancelled each attempt on silence just before it would have succeeded, and the publisher's timeout fell back to 1 s after every success. | Hedge instead of cancelling; a constant timeout. |
| A 2 s job needed 13 extensions and 14 s | Each extension was padded by 200 ms, and arrived after its own end. | Grow the padding. |
| P4 by arithmetic, seen in no run | A stalled disk was noticed after 2 s, and the margin before a deadline is 2 s. | Notice it after 1.2 s, and widen the margin to 3 s. |
| Gaps of 233 to 734 ms after SIGKILL | See below. | |

Three findings were the checker's or the runner's own.

- **Truncated time.** Ledger time is whole milliseconds. A booking with ledger time 34.941000 s answered a rise at 34.941050 s,
  and so appeared to precede it. The first guess was another simulator bug, since the last two had looked the same.
  A transaction now counts from the end of its millisecond, which also judges shedding 1 ms more strictly. The change was reviewed independently.
- **Two clocks.** On separate machines, 15 of 143,040 jobs seemed about 20 ms too short, because the start was in ledger
  time and the end in the recorder's.
- **A stalled recorder.** The simulator's 3 s keepalive, meant for frozen agents, also dropped the runner's connection during a
  stall of the host. The check failed, rightly, as incomplete. It now applies to nodes only.

One failed task was no fault. Two of its three copies were corrupted and the third was rolled back within 1.3 s. The checker now
accepts a lost checkpoint only if every holder had such a fault. When the same happened to a canary job, the run itself was wrong: it now
corrupts the platform 5 s after the rollback, with a canary of its own. Two more runs keep the overlap, with faults that destroy
one platform or two cells. The original destroyed both at once, which no promise covers.

## Failover with 640 agents

A small cluster failed over in 33 ms, and the full one in 332 ms. Gaps in answers at five kills of `t8-kill`, on a shared machine:

| Build | Gaps (ms) |
| --- | --- |
| Agents redial after 5 to 20 ms | 700, 734, 570, 374, 233 |
| Agents redial after 100 to 600 ms | 100, 95, 108, 242, 130 |

The agents' TLS handshakes took the cores that the election needed, and those that the kernel needed to close the dead
process. What remained was the kernel itself: about 25 ms to free the leader's memory, then 50 ms to close 650 sockets one by
one. One follower saw the close at the start of that and the other at the end, and refused to vote until then. The
election took 8 ms. The first follower now tells the others.

A silent partition (`t8-isolate`, commit `a53b4fd`, same machine) gave gaps of 722 to 741 ms, which is the 700 ms election timeout.

## Starvation is a fault that the promises do not cover

With load averages of 200 to 500 on 32 cores, whole processes stood still for 2 to 5 s. No run broke P1, P3 or P5 then, but some broke P4 (by 18 ms to
13 s) or published a limit late. Those promises are deadlines, and need servers that get CPU time. No limit, timing or seed of a test was changed
for this. The runs were repeated after the fixes above, with the clusters' data on tmpfs and fewer of them at once.

The tests could starve themselves, too. Four fault runs at once saturated two cores, with a median latency of 0.6 to 0.9 s. The
default is now one run for every two cores, and half of the short runs moved to the long set to keep the suite's length.

## The last pass

All passed, on a shared machine with load averages of 100 to 180: the 8 short runs on one or two shards and again on three, the 45
handoff runs, and 8 random runs with a new seed (commit `8c4cfdb` or within minutes of it). The two 10-minute link outages and the two
1-minute quorum outages passed on commits up to half an hour older.

## Separate machines

Commit `7b8c11f`; 12 virtual machines. Five servers on three sites, 20, 60 and 80 ms apart; 640 agent processes on six machines, 20 to
60 ms from the servers; the eclipse wave at 400 requests/s for 200 s. Power loss dropped unsynced writes.

| Time (s) | Fault |
| --- | --- |
| 19 to 28 | Power loss of the leader |
| 45, 47 | A follower is destroyed, then a platform's machine |
| 55 | A cell with 69 jobs degrades |
| 68 to 74 | Power loss of another platform |
| 88 to 94 | Power loss of all four remaining servers |
| 115 to 128 | The leader is partitioned |

There was no violation and no anomaly in 154,797 calls and 266,643 commits. All 72,092 requests were answered, and goodput was 0.927. The 69 jobs
moved in 2.4 s, with a server and a platform already gone; no fault began during those seconds. The 32 canary jobs of the two platforms succeeded. The only elections were the three that the faults
forced. Before the first fault, p50 was 45 ms and p99 221 ms; the next run explains that tail. After the total power loss, the election took 2.7 s.
88 jobs of the destroyed platform were still waiting out its grace period at the end.

## Separate machines, with every fault inside an evacuation

The first run's evacuation lasted 2.4 s and met no fault. The second has 60 jobs of 20 MB without an earlier copy, which need 96 s of a 100 Mb/s backplane.
Commit `895f614`; 11 virtual machines; the same sites; 640 agent processes on five machines; 240 s of the wave (seed 41).

| Time (s) | Fault |
| --- | --- |
| 40 to 153 | The first cell, with 71 jobs, is evacuated |
| 40 to 47 | Power loss of the leader |
| 57, 61 | The leader is destroyed, then a platform's machine |
| 75 to 122 | A second cell, with 48 jobs, is evacuated |
| 79 to 84 | Power loss of two platforms, the second cell's among them |
| 93 to 98 | Power loss of all four remaining servers |
| 113 to 125 | The leader is partitioned |

There was no violation and no anomaly in 185,808 calls and 324,695 commits. All 86,522 requests were answered, goodput was 0.923, all 119 jobs left their
cells with their state, and all 122 canary jobs succeeded. Jobs on the second cell that had not moved yet restarted there after the power loss, and then moved.
The longest gap in answers was 8.1 s, across the total power loss; 2.1 s of it passed between the servers' start and their election. A job that was paused for its handoff at that moment waited 9.1 s.

**The tail before the first fault** was the workload's own start: it submits 122 canary jobs in the same millisecond, on connections that have
just been opened. Over the first 19 s, p99 was 176 ms; without the first 0.5 s it was 55 ms, with a median of 44 ms, which is the two round trips. The earlier run
had 92 such jobs and 221 ms over the same 19 s. Its history was not kept, so that is an inference.

## Runs that were missing

| Run | Design | Found |
| --- | --- | --- |
| Overload | See [overload.md](overload.md) | A collapse to 6% of the capacity |
| Chunks corrupted in transit | Below TLS, damage only breaks the connection. It is injected above, where only a digest can reveal it. | Nothing |
| A really full disk | A tmpfs for each process, in a user namespace. Filling 256 MB took 7 s on a loaded host and made the faults late, so the file system is shrunk to its content instead. | The log is preallocated, so a leader with a full disk goes on for a while. A server that starts without space exits in Pebble, and works after the next start. |
| Stalled and moving watchers | Numbered tasks, so any gap or repetition shows at once | Nothing |
| Reordered publications | Each sequence number has a lower limit, so an old one that took effect would raise it | Nothing |

## The evacuation tests, strict again

Two assertions had failed on a starved host, and had been loosened.

- **Jobs ended on the failing cell before their move.** The source now loses its power at 10 s, before any job can end. On a normal host it is empty by
  then; on a slow one the jobs wait there, and can succeed only after a move. The run ends when every task has, with a timeout of 120 s.
- **Jobs that rewrite all their state sent 1.6 times its size, against a limit of 1.5.** That came back at a load average of 260 (1.62 times), and the history
  shows why. The planner lengthens their checkpoint interval, so they rewrite their state in seconds, and a pre-copy that should take 0.2 s is worth it. It took up to 3 s.
  No real-time form of that limit is independent of the host. The default suite holds it in the simulation, which got a link with a rate for this (0.91 to 1.17 times over 20 seeds).

With `-faults.long`, the cases run exactly as at first: without the cut, with their fixed ends, and with the limit of 1.5 on real processes. An independent
review asked for that, and for the default form to check that the degradation, not the cut, caused each move.

## The suite on two cores

| Commit | Time | Result |
| --- | --- | --- |
| `6ce1c67` | 7 min 17 s | Passed, with five of the nine short fault runs, one at a time |
| All nine, two at a time | 9 min 34 s | Two tests failed. The SQLite example's job ended before its last disturbance, and now waits for it. The runner took a server's exit over its full disk for its own error. |
| `5c11445` | 8 min 52 s, 13 CPU-minutes | Passed |

Two runs at a time keep `internal/harness/runner` at 279 s with nine runs, against 253 s with five. A run takes about two thirds of a core, half of it in the three servers.

## Agents at a low priority

To protect the servers from 640 agent processes, the agents were given a niceness of 15. On a host with a load average of 124, the agents of the small test
clusters then stood still for seconds, and six runs failed: no move began, healthy cells were fenced, and two runs reported violations of P3. The niceness now applies
only from 64 processes.

Each of those P3 findings that was printed was an absent job event (an exit, a staged output, a verified copy), not a contradicting one. The agent does not resend events that were in flight on a sensor stream
that broke, which would explain them. That is not proven: the histories were not kept, nor that of a run without faults at a load average of 640, which had three such findings and two of metered draw.
Acknowledging the events would settle it, and is not done.

## The last pass before the release

| Check | Commit | Result |
| --- | --- | --- |
| The 45 handoff runs | `5c11445` | Passed, on 16 idle cores |
| The 9 short runs on three shards, 8 random runs, and the 6 evacuation cases in their fixed-time form | `f2e137f` or minutes later | Passed, on 16 idle cores. An attempt at a load average of 160 was stopped after one random run broke the deadlines of P2 and P4, with a median latency of 1.2 s, and two evacuation cases were too slow. |
| The link outage of 10 minutes and the quorum outage, on one shard | `25a56e4` | Passed, on two cores. Their three-shard forms were not repeated. |
| The 11 mutations of the deterministic packages; the models | `5c11445` | Each mutation was caught; each model holds, and fails without each mechanism |
| The 5 newer mutations | `891be93` | Each was caught |

## The release candidate

The tests with `-faults.long` ran at `18c4136` on four idle virtual machines of 8 cores. The 45 handoff runs, the 8 random runs, the 9 short runs on one or two shards and on three,
both link outages and the quorum outage on one shard passed. Two cases failed. After their fixes, the whole set passed at `c4cc617`.

### An evacuation through one platform

`jobs_rewrite_all_state` sent up to 1.6 times the state, which we had earlier put down to a starved host. On idle machines it failed in 4 of 10 runs, and as often at `f248feb`. Its history showed
all eight jobs moving to one cell. Objects of up to 2 MiB share their holders, to reuse connections, and on this test's backplane of 40 Mb/s such an object takes 0.4 s. Every move
crossed one backplane twice, behind the checkpoints of the jobs that had already arrived, so the pre-copies aged for a second instead of 0.2 s.

An object now counts as small only if it also takes at most 0.2 s of the backplane (`851438a`). That value leaves backplanes of 100 Mb/s and more as they were measured; we did not search for the best one.

| | Runs | Evacuation, s | Sent, MB (limit 12) | Failures |
| --- | --- | --- | --- | --- |
| Before | 10 | 7.2 to 8.1 | 11.2 to 12.7 | 4 |
| After | 14 | 2.3 to 2.7 | 8.9 to 10.2 | 0 |

The agent still plans a pre-copy by its own link's rate, so a congested receiver makes it send more than it expects.

### Calls refused during a total outage

The quorum outage on three shards left 907 requests unanswered. After 46 s, 4,096 calls were waiting in the client, and its new [bound](tenant-bounds.md) failed each further one after 2 s.
That bound protects the calls to other shards, and there were none. A call is now refused only if some shard was answering both at its start and 2 s later (`3639f40`).
The second moment alone would refuse calls just as the first shard returns. The case then passed in five runs of five.

### Separate machines

The layout and the faults were those of the second run above, at `18c4136` with seed 204. The scenario began 13 s after the faults' clock, so the first fault preceded the evacuation.

| Time (s) | Fault |
| --- | --- |
| 28 to 35 | Power loss of the leader |
| 35 to 142 | The first cell, with 81 jobs, is evacuated |
| 45, 52 | The leader is destroyed, then a platform's machine |
| 70 to 133 | A second cell, with 69 jobs, is evacuated |
| 71 to 77 | Power loss of two platforms, the second cell's among them |
| 86 to 94 | Power loss of all four remaining servers |
| 110 to 124 | The leader is partitioned |

There was no violation and no anomaly in 185,847 calls and 329,098 commits. All 86,552 requests were answered, goodput was 0.922, and all 150 jobs left their cells with their state.
The longest gap in answers was 10.2 s. 28 tasks were still waiting at their deadline, which P4 allows only around a lost quorum.

91 of the 152 canary jobs succeeded. The 60 on the second cell had no checkpoint when it lost power, so they restarted at 78 s and were still running their 170 s at the end. One had moved to
the platform that was then destroyed, and was still suspended.

The report gave the second evacuation a longest pause of 134 s, but by the jobs' events each ran again within 14 s of its first pause. We think that a start, stamped by another machine's clock, preceded its pause, so that
the report paired that pause with a later start. That is neither confirmed nor fixed.

A rehearsal about 25 minutes before that commit had a goodput of 0.919 and violated P2: a cell metered 1,901.3 W of heat against 1,900 W as the evacuation began. See [transfer-heat.md](transfer-heat.md).
