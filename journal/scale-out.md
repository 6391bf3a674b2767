# 64,000 cells on 15 servers

Servers have 8 cores and 32 GiB, each on its own virtual machine. Each leads one shard and follows two.
Traffic passes through user-space tunnels that take 1 to 1.5 of a server's cores, and a round trip is about
2 ms. The 64,000 cells are 75 agent processes on other machines. Every figure here is from one run;
[The measurements of 0.1.0](measurements-0.1.0.md) has the current ones.

## The full load, at first

300,000 tenants first submit 5 million tasks that start hours later. Then they submit 40,000 jobs a second of
95 s on average, which keeps about 3.8 million running.

| | First run | Second run |
| --- | --- | --- |
| Rate decided, and unanswered | 40,000 a second, none | 40,000 a second, none |
| Streamed, p50 and p99 | 389 and 2,669 ms | 34 and 188 ms |
| Unary, p50 and p99 | 22 and 596 ms (a probe of 20 s) | 31 and 116 ms (half of the load) |
| Holding a reservation | 90.9% | 99.8% |
| Faults | A server killed | A server destroyed; then a 35% ramp on 21,344 cells |

The target is a p99 of 50 ms, and both runs miss it. In the second, the unary p99 of each 10 s stayed between
76 and 166 ms through both faults. The streamed one was 2.6 s in the window of the destroyed server, and up to
443 ms in the ramp. Streams answer in order, so each batch waits for the slowest of the shards.

We first blamed the machines. A probe on each showed no sleep, fsync or connection over 18 ms, so the stalls
were ours. Execution traces showed marks of 3.5 to 4.6 s on heaps of 2.6 GB, one every 11 s or more. During
them goroutines were runnable for up to 110 ms, and followers lost sight of their leader. Five things changed
between the runs, and we did not separate their gains:

1. The server starts each collection itself, far below the runtime's goal, so that requests do no marking.
2. A leader holds a small batch while two entries are in flight. Before, nearly every request was an entry.
3. `GOMAXPROCS=7` leaves the tunnel a core that idle mark workers cannot take.
4. A mistake in the load: jobs took the default checkpoint interval, and so committed several times the
   10,000 checkpoints a second that we had meant.
5. 1% of the tasks are pinned, not 10%. With 4,000 platforms, 10% asks the hottest for 45 times its share.
   The shards with such platforms also committed half as much as the others, and unpinned tasks were
   deferred. Full cells ranked as empty in the planner, which has been fixed since but not measured here.

The promise check covered 97,983 tasks of the second run, and reported 5,359 jobs as succeeding some tens of
milliseconds early. It compared the ledger's clock with the recorder's, and we measured ledger clocks up to
54 ms ahead. The rule now allows for that. The history was not kept, so it has not been checked again. No
other rule fired.

## Scaling, at first

17,280 cells, streamed jobs of 2 s, 6 s at an offered rate above capacity.

| Servers | Decided a second | Cores used, each server |
| --- | --- | --- |
| 3 | 80,000 (all that was offered; p99 0.9 s) | 5.3 to 6.2 |
| 6 | 123,000 | 5.3 to 6.5 |
| 9 | 153,000 | 3.6 to 5.9 |
| 15 | 237,000 | 3.4 to 6.1 |

That is at most 3.0 times for five times the servers; the target is 4. The hash gives every shard the same
share, and a stream waits for all of them, so we infer that the slowest machine sets the rate: the same one was the busiest
at 9 and at 15 servers, while others were half idle. A client's batch also splits into one call a shard, so
calls shrink as shards are added.

## Routing in the client

We had inferred two causes of the poor scaling: forwarding, and streams that wait for the slowest shard. Both are gone.
The client fetches the slot table and each shard's leader, and keeps one stream a shard, on which results come
unordered. A stream for each shard was not enough by itself: the 1% of pinned tasks need a second shard, and in an
ordered stream each would hold up everything behind it. In the same hour live tasks became pointer-free
([shard-speed.md](shard-speed.md)). We did not run the full load with only one of the two, so their gains are not
separated: together they took its p99 from 116 and 188 ms to between 24 and 41 ms in each 10 s, without a fault.

Measuring saturation took three attempts.

| Load | 3 servers | 15 servers | Why it misleads |
| --- | --- | --- | --- |
| Open loop, far above capacity | 28,000 | | Over a million retries of refused requests for each generator |
| At most 4,500 outstanding for each shard | 76,000 | 231,000 to 246,000 | All of them pile up at the slowest shard, beyond its queue of 32,768 |
| At most 24,000 outstanding in all | 74,000 | 321,000 | |

The hash gives each shard the same share, so the cluster runs at the speed of its slowest machine, times the number
of shards. At 15 servers the others had half of their cores idle, and the busiest lost a core to its host.

A stream at first gave up a server that had been silent for 400 ms. At saturation that resent the whole backlog to a
server that had to forward it. It now asks the silent server whether it still leads the shard.

## The full load with the wave

[The measurements of 0.1.0](measurements-0.1.0.md) has the two valid runs. During the ramps a server's three loops together used a
third of a core, marking 0.4 and compaction 0.3, and half of the machine was idle. So no stage is near its limit, and we
have not found what takes the p99 from 25 ms to between 50 and 110 late in the wave.

A third run was spoiled by our launch: some machines started 20 s early, so their agents connected to the previous
cluster, which had the same keys and was then wiped and created again. Those agents stayed connected and ran nothing; three shards
ended with 1.5 million live tasks each. Shard 1, with about 330,000 such jobs, answered only every few seconds for 28 s during the
second ramp, and 289 publications took over 5 s. It was not the shard whose server we destroyed. We have no profile of
it. Two things deserve work: a leader with very many jobs that never end, and an agent that outlives its cluster.

In four passes, 15 servers gave 344,000 to 371,000 decisions a second, but 3 gave 71,000 to 110,000, rising from pass to pass.
These machines are slow to touch memory for the first time, which may be why the first passes are low; the ratios of the later ones,
3.1 and 3.5, are then the truer. Slots weighted by each shard's measured speed should close some of that gap. The first three passes
stopped each cluster before its check had ended. Two of those histories show 3 acknowledged tasks as lost; each was acknowledged within
0.2 s of the stop, and the watch never got it.

## Scaling: the load's window, and then the slowest machine

We had twice blamed the slowest machine. On one set of machines, a control refuted that: five separate clusters of three, all saturated at the same time on the
same 15 machines, decided 126,000 to 146,000 a second each and 704,000 in all. The same build as one cluster decided 505,000, and the longest
queue moved from server to server.

| Suspect | Finding |
| --- | --- |
| Forwarding | Each server answered an equal share and led one shard; only the 1% of pinned tasks take a hop |
| Generators, agents, simulator | Under 4 of 8 cores each |
| The slowest machine | Worth about a tenth: five times the slowest of the five clusters is 630,000 |
| A slow shard blocks others inside Umbra | No. Under open-loop load of 16,000 to 36,000 a second a shard, the p99 of 15 servers was 75, 115, 275, 850, 790 and 920 ms, and that of 3 was 78, 70, 207, 655, 510 and 565 |
| The load's bound on outstanding requests | The cause |

A saturated shard pauses now and then for some hundreds of milliseconds, for example while its store catches up. The load
shared one window among all shards, and 24,000 requests are 60 ms of the cluster's work. Once a paused shard held them all, the load
sent nothing to the other 14. Some shard of 15 is paused five times as often as one of 3, and the window grew only twofold.

| Outstanding for each shard | 3 servers | 15 servers | Ratio |
| --- | --- | --- | --- |
| 4,000 at 3 servers and 1,600 at 15, as before | 98,000 to 127,000 on five sets of machines | 405,000 | 3.6 |
| 6,000 and 4,000, a faster build | 126,000 to 146,000 | 505,000 | 3.6 |
| 15,000, the next build | Not run | 628,000 | |

So the window is now 15,000 for each shard at every size. It no longer overloads the slowest shard, because a server's flow control holds
a stream's excess in the client. A large window could flatter the result by letting a slow shard fall behind, so
[The measurements of 0.1.0](measurements-0.1.0.md#scaling) also gives the slowest shard's rate. Nothing in the design changed.

We took that for the whole answer, at about 4.5 times. The final passes, on a new set of machines, gave 3.6, 3.3 and 4.8. That set was less even:
one machine lost a core to its host and decided 21,000 to 23,000 a second, and the queues now stayed at the same three servers. So the window was one cause,
and the equal shares are the other. Slots weighted by measured speed, or overflow from a home whose queue is long, would address it. Neither is built.
We did not run the two builds on the same machines, so a slower build is not excluded either.

## What a collection costs

With 550,000 waiting tasks a shard and no wave, five clusters of three ran side by side, 60 s a run. A mark takes about 0.5 s of every 7.

| Variant | Streamed p99, ms |
| --- | --- |
| As it is | 20, 20, 23, 24, 26 |
| A goroutine that yields throughout the mark, so that idle mark workers give up their P | 21, 23, 24, 27, 32 |
| The same with `GOMAXPROCS=8` | 33 |
| `GOMAXPROCS=5` | 22, 25 |
| No collection | 18 |

We had read in the runtime that an idle mark worker neither steals goroutines nor runs timers, and expected that to be the tail. It is not, and the change was dropped.

## A shard that is down

12 shards; two servers were killed for 20 s, which left three shards without a quorum. Latencies are those of the
requests that needed none of the three, in the worst 10 s of the outage. Each row is one run.

| Client | Before, p50 and p99 | During | Cause |
| --- | --- | --- | --- |
| Stream, 16,000/s; a group of retries backs off as its youngest | 12 and 29 | 46 and 101 | 27 million retries inside the client |
| Stream, 32,000/s; each retry backs off by itself | 13 and 27 | 15 and 32 | |
| Unary, 16,000/s; up to 3 servers at once, then backoff | 12 and 34 | 16,000 and 30,000 | 80,000 waiting calls saturate the client's machine |
| Unary, 16,000/s; retries wait in the client | 10 and 35 | 17 and 73 in the first 10 s, then seconds | The same machine, now by the calls' memory |

The servers were never the cause: the first row was measured while the third one's client ran beside it. An open-loop
unary client holds a goroutine and several kilobytes for each waiting call, so it needs a bound of its own.

## 64,000 agents reconnect

The full load has 75 agent processes and so 75 sessions, which says nothing about a real fleet. `--session-per-cell`
gives each cell its own TLS connection. We cut all agents off from the servers for 4 s, at 40,000 requests a second.

The fleet never came back. A leader that had had 4,272 sessions had 170 to 540 for the remaining 45 s, 60,148 cells
were fenced, and the p99 reached 4.6 s. The servers had three idle cores each, and spent 0.7 on handshakes; we infer that the tunnels
were full. Handshakes took longer than the 2 s timeout, established sessions missed their heartbeats, and both
returned within a second. The checker also reported 6 successes without an exit event. Agents had lost streams to the
simulator, which carry those events, so we think that they were lost there; the history was not kept.

| Change | Why |
| --- | --- |
| A timeout doubles the delay, up to 3 ms for each cell of the shard | A fixed cap is either too short for 4,000 cells or too long for 40. Refusals still retry within a second. |
| Any server redirects to the leader | It had named a random replica, whose own redirect was not followed: more than half of the attempts were wasted |
| Every other attempt goes to the last leader | One handshake, not two |
| The leader fences four times later while a tenth of its cells are returning | Otherwise the first cell to return starts an 8 s timer for its platform |

Together: half of the sessions were back 4 s after the cut ended, 96% after 15 s and all after 29 s. They were not
measured apart. In a second run, with the agents on seven machines instead of eight, 96% took 30 s and 762 cells were
fenced; the promises held.

Two faults remained. The longer fence timeout was still a fixed one, 32 s, so a slow reconnection fenced its own stragglers. And a
session that had returned still ended after 1.5 s of silence, so congestion undid the progress.

| Change | Why |
| --- | --- |
| After a mass silence, no cell is fenced until the count of disconnected cells has reached no new extreme for four cell timeouts | While others still return, silence is no evidence. A cell that flaps sets no new extreme, so it cannot postpone the fence for good |
| An agent adds a random part of the window to its timeouts, and no longer sleeps between attempts | Attempts come at the same rate, but a handshake or a session that is only slow survives |

In two runs, 96% of the sessions were back 8 and 6 s after the cut ended, and all after 13 and 11 s. The second was checked: 62,455 cells
became unreachable and none was fenced. We had hoped that most connections would outlive a short cut. Few did; we think that
TCP's next retransmission, after about 6 s, comes too late.

The final run had seven agents' machines, each with about 6 of 8 cores busy, and a load beside the simulator. 96% took 12 s and all 24 s, and no cell
was lost after the cut. Its two checks were not clean.

| Finding | What one of the two histories shows |
| --- | --- |
| 1,586 cells lost; 45 and 48 reported as spurious fences | All in the history's first 6 s, some 45 s before the cut. The load had started before the last agents first registered, and a cell is lost until then. We did not establish that this explains every one |
| 2 successes without an exit event in each, under P3 | Both ran in one agent process, of which no event arrived in the last 8 s of the recording. Most other processes were at most 2 s behind. We infer a stalled sensor stream; the recording ended before it could show whether the events were resent |
| 21 and 24 tasks reported as stuck | The 20 that we traced were placed during the cut, on cells that were still losing or regaining their sessions when the recording ended |

The p99 with so many connections has another cause. At first we blamed the keepalives, which left in bursts of 800 every 100 ms.

| 12,800 connections on 3 servers, one run each | p99, ms | Verdict |
| --- | --- | --- |
| Before | 34 | Goroutines waited 4 to 9 ms for a core at each burst |
| Keepalives spread over the 100 ms | 35 | Kept: that wait fell to about 1 ms |
| A keepalive every 1.1 s instead of 0.4 | 20, and 0.3 cores less | Dropped: an agent would notice a silent leader only after its cells count as unreachable |
| A later build, on other machines | 119 | |
| The same without collections | 24 | The cause |

A goroutine's first allocation in a mark pays for at least 64 KiB of scanning, and a connection has several goroutines. With 4,270
connections these assists took 0.8 s of CPU in each collection, against under 0.01 s without, so every core was busy for the 0.3 s of each mark.
The harness made that worse: each of its connections carries the certificate of a whole process, here with 430 cells, and those parsed names
were 63% of a server's live objects. An agent of one cell has one. Collecting five times less often would hide the rest from the p99,
for 2.7 GB a server, which the bound of 2 KiB a task does not allow.

## Memory and restart

A live task took 1,052 bytes of heap and 2.5 KiB resident, and three servers with a million each took 12.6, 13.5 and
16.8 s from a start to ready. Loading read, decoded and indexed each record on one goroutine, and sorted tasks by
following pointers. Decoding in parallel and sorting keys took a restart from 9.2, 9.7 and 10.2 s to 7.2, 7.8 and 7.4 s
on a busy 32-core machine. [shard-speed.md](shard-speed.md) has what encoding the live tasks gained after that.

## Ten times the fleet on one machine

6,400 cells, 4 shards on 5 servers, and 4,000 requests a second for 60 s. The leader of shard 0 was killed and
restarted with an empty disk, and 640 cells were cut by 35%. Every request was answered, the check of 24,910
tasks found nothing, and each shard ended with a leader of its own. Other work overloaded the machine, so the
latencies say nothing. An earlier attempt, at a load average above 300, lost its stream from the simulator
after about 41 s. The checker marked that history incomplete, and reported the missing exits as violations.

Later we played the wave on 6,400 cells for 90 s, with five faults, on 16 cores.

| Run | Result | Cause |
| --- | --- | --- |
| On the machine's disk | No leader from 43 s on; 152,787 requests unanswered | Every leader found its disk stalled, at a load average above 1,000. A soak on the same disk stalled in the same minute. We cannot say how much of that load was this run's own. |
| With data in memory | 2 reservations 6 mW over the limit | A fault in the simulator, now fixed: during a rising ramp, a later forecast step carried a value that the cell had not sensed |
| The same run | 1,486 jobs with state never committed their result | Transfers all pass through the simulator's one proxy. Dials timed out, and some processes ran out of their 20,000 file descriptors. Not fixed. |
| With that fix, and 2% of the tasks with state instead of 10% | No violation | |

Once descriptors were bounded, we repeated it with 10% of the tasks with state.

| Run | Result | Cause |
| --- | --- | --- |
| 400 agent processes, on the machine's disk | Almost no commit from 18 s on; 243,841 unanswered; P2 and P4 late | Load average 3,400, with high I/O pressure. We infer that one disk cannot stand in for those of 6,400 cells and five servers |
| The same with data in memory, on 16 shared cores | p50 27 s; P2 and P4 late; P1, P3 and P5 held | Not profiled |
| 16 agent processes, on 16 shared cores | p99 7.9 s; 48 findings of P2 and 26 of P4, from 81 s on | No idle core: agents took up to 6.7, servers 6.9, the runner and the simulator 2.5, and other work the rest |
| The same on the release candidate, without the other work | p99 313 ms, goodput 0.895; one sample 1 W over a heat limit | The transfer heat that `9da2aeb` fixes |

With the fix of transfer heat (`2b14e75`), the same file on all 32 cores, with data in memory, had no violation, a p99 of 92 ms and a goodput of 0.914.

## Soaks

| Run | Memory of a server | Disk |
| --- | --- | --- |
| Before live tasks were encoded: 2 shards, 1,500 a second, 30 minutes | 261 to 318 MiB from minute 3 on | Grew to 2.6 GB for all three servers. The six feeds may take 3 GB, and pointers stay a week |
| After: one shard, 2,500 a second, 30 minutes, on an overloaded machine | 250 to 310 MiB for 11 minutes. The disk then stalled for 74 s, and the leader peaked at 1.4 GB. In the last 4 minutes it grew from 398 to 710 MiB | 1.2 to 1.7 GB from minute 9 on |

The second left 284,787 requests unanswered. Its late growth looks like the kernel refilling freed huge pages after a burst, which
[shard-loop.md](shard-loop.md) describes and which has been fixed since, but we did not confirm that. The 14 minutes in
[The measurements of 0.1.0](measurements-0.1.0.md#soak) had no burst.

## What breaks first at 1,000 times

This is an estimate: 640,000 cells, 88 million live tasks and 400,000 requests a second, on about 150 servers.

| Limit | Why | Remedy |
| --- | --- | --- |
| The slot table | 1,024 slots over 150 shards are 6 or 7 each, so the busiest has 15% more than the least busy, and the slowest machine sets the rate | More slots, weighted by measured speed |
| Streams | A client has one stream a shard. At 2,700 requests a second a shard, a client of a few holds one request a message, so packets, not decisions, fill a server | Fewer, larger clients; a short delay before a send |
| The directory | Every server caches all 40,000 platforms, and probes every shard four times a second: 90,000 reads a second in all | Probe on use; send directory deltas |
| Quota shares | One leader visits 32 tenants a second, and reads every shard twice for each: 9,600 reads a second, and minutes to reach a tenant among thousands | Ask only the shards on which the tenant has tasks |
| The request index | 30 days at a mean of 2,300 a second is 6 billion IDs, 40 million a shard. A rebalance scans all of a shard's to move any, and copies about 30,000 a second: 20 minutes to fill one new shard | Key the index by slot, and partition it by time |
| Listing and watching | One watch holds a poll on every shard, and any shard that is down fails a listing | Index tenants by shard |
| Agents' connections | A leader keeps its 4,300, but a cut of all of them costs the network 1.1 million handshakes in about 10 s | TLS session resumption; one relay a platform |
| Pinned tasks | Nearly all of them cost a pointer, and a second commit | Let the pin choose the home |

The first two cost a fraction. We expect the directory and the quota rotation to break first, because their cost is the
product of two numbers that both grow. The loop, the log, a server's memory and its 4,300 agents do not grow: each shard
stays the size that was measured.
