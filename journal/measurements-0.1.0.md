# The measurements of 0.1.0

These were the manual's two pages of figures at the release, with every run and its commit. The targets T1 to T8 are
those of the first table, and `bench/run` still accepts their scenario names. Nearly all of this was measured on empty
fleets, synthetic jobs and tiny states. [Performance](../docs/performance.md) has the current figures.

## Performance

Every run has fsync and TLS on, on a 32-core AMD EPYC virtual machine, with 3 servers and one process for each of
640 cells unless a row says otherwise. [Scenario runs](../docs/scenario-runs.md) describes the scenarios.
The baseline is the [first complete commit](baseline.md), `c93a7ca`. The other figures on this page are from
the release candidate `18c4136`, on seeds that were not used for tuning, unless they name another commit.

| | Target | Measured | Verdict |
| --- | --- | --- | --- |
| T1 | Goodput of 0.94 in the eclipse wave, and half of the greedy baseline's loss | 0.952 to 0.957; 0.34 to 0.37 of its loss | Met |
| T2 | p99 of 50 ms in the worst 10 s of that run | 18 to 22 ms | Met |
| | Half of the etcd ledger's latency | [p50 0.79 to 0.86 of it, p99 0.76 to 0.96](#one-shard) | Missed |
| T3 | Unary: twice the plain etcd ledger | [26,000/s for 60 s](#one-shard); etcd saturates at 11,100 to 11,700 | Met |
| | Streamed: five times the batched one, about 100,000/s | 100,000/s for 60 s at a p99 of 21 to 26 ms, and once 58; etcd holds 50 ms at 20,000, and not at 26,000 | Met in four runs of five, at the rates tried |
| T4 | 64,000 cells, 40,000 requests/s, p99 of 50 ms, a server lost | [43 and 32 ms; 38 ms in a run that lost no server](#many-shards) | Met |
| | 2 KiB a live task and replica | 1.7 to 1.9 KiB | Met |
| | 15 servers decide four times as much as 3 | 3.6, 3.3 and 4.8 times | Missed in two passes of three |
| T5 | A surprise cut commits in 250 ms; in 2 s across a leader failure | 140 to 145 ms; 176 ms | Met |
| | Metered draw follows in 1 s | 20 to 53 ms | Met |
| T6 | Evacuation in 1.1 times the wire time, or 0.2 when warm | 1.02 to 1.03 and 0.08 at 400 Mb/s; 4.0 to 4.6 when cold at 10 Gb/s | Met at 400 Mb/s, missed at 10 Gb/s |
| | The data path sustains 10 Gb/s | 10.5 to 12.8 Gb/s, at `e945a5f` | Met on one hop |
| T7 | 50,000 deferred tasks: none overdue, an opening filled in 2 s, p99 of 50 ms | None; 0.2 s; 10 to 11 ms | Met |
| T8 | Answers resume 70 ms after the leader is killed | 31 to 36 ms | Met |
| | 1 s after a silent partition | 724 ms | Met |
| | A restart with a million live tasks in 10 s | [6.8 to 9.5 s; 9.1 to 10.8 s for all servers at once](#restart-and-background-work) | Met for one server |
| | p99 of 50 ms through catch-up, snapshots and an evacuation | [15 to 26 ms on separate machines](#restart-and-background-work) | Met; missed with the whole cluster on 8 cores |
| | Flat memory and disk for 30 minutes | [Disk and heap flat; resident memory up 1.5 to 3.8%](#soak) | Nearly met, in one run |

### The eclipse wave, a cut, a backlog and a leader crash

The two commits ran alternately, on seeds 201, 202 and 203. No run of Umbra violated a promise. The baseline's own checker
reported P2 violations in two of its `t1` runs and in all of its `t8-kill` runs.

```sh
bench/run -s 201 t1 t5 t7 t8-kill
UMBRA=/path/to/baseline/umbra bench/run -s 201 t1 t5 t7 t8-kill
```

| Scenario | Figure | Umbra | Baseline |
| --- | --- | --- | --- |
| `t1` | Goodput | 0.953, 0.952, 0.957 | 0.910, 0.905, 0.911 |
| | The same in virtual time | 0.954, 0.954, 0.957 | |
| | The greedy baseline, in virtual time | 0.865, 0.859, 0.881 | |
| | First outcomes: accepted, with changes, deferred, needs approval | 26%, 7%, 65%, 2% | 30%, 4%, 64%, 2% |
| | Accepted tasks that finished; critical ones | 99.8% to 99.9%; 100% | 99.4% to 99.6%; 99.7% to 99.9% |
| | Reserved windows kept | 96.2% to 97.5% | 80% to 82% |
| | First decisions that hold a reservation | 58% | 87% |
| | Work finished: critical, standard, batch | 97%, 72%, 68% | 93%, 68%, 67% |
| | Work finished: under 50 W, to 200 W, to 900 W, larger | 87%, 77%, 74%, 57% | 97%, 89%, 72%, 29% |
| | Work finished for the [worst-served tenant](fairness.md#the-worst-served-tenant) | 26%, 20%, 29% | 27%, 13%, 23% |
| | Decisions and moves a task | 2.5, 0.07 | 2.6, 0.005 |
| | Time to start: p50, p99 | 0.03 s, 52 s | 0.4 s, 22 s |
| | Median notice before a rejection; median checkpoint age | 19 s; 20 s | 20 s; 20 s |
| | p50 and p99, ms | 3.8 to 5.4, 12 to 15 | 4.5 to 5.1, 14 to 19 |
| | p99 of the worst 10 s, ms | 19, 18, 22 | 26, 117, 26 |
| | Memory of the whole fleet (PSS), GiB | 7.5 | 6.4 |
| `t5` | Cut until a watcher has the last commit, ms | 140, 145, 144 | 474, 420, 447 |
| | Until the publisher has its acknowledgement, ms | 104, 107, 104 | |
| `t7` | 90% of an unforecast opening in use, s | 0.20, 0.22, 0.20 | 0.26, 0.36, 0.38 |
| | p99 of the worst 10 s, ms | 11, 10, 11 | 231, 213, 345 |
| `t8-kill` | Longest gap in five leader crashes, ms | 31, 36, 33 | 329, 380, 297 |

A single figure is the mean of the three runs. `t1` and `t7` ran on a machine that also compiled and tested code, and `t5` and `t8-kill` on an idle one.
Each commit is measured by its own runner, and Umbra's dates a watched commit on arrival, which is earlier than the baseline's does.
No work was recomputed. The cut across a leader failure, the partition
and the forecast opening (filled in 0.24 s) are one run each of `bench/run -s 201 t5-failover t8-isolate t7-forecast`.

One run each of the release's code (`68130d2`, seed 204, an idle machine) gave a goodput of 0.954 with a p99 of 6.7 ms in `t1`,
166 ms in `t5` and 35 ms in `t8-kill`, with no violation.

Servers that are [starved of CPU time](starvation.md) miss the deadlines of P2, and the wave's goodput falls to between 0.6 and 0.75.

### Longer workloads, in virtual time

`umbra scenario evaluate FILE` runs the production planner with [modelled agents](../docs/scheduling.md).

```sh
umbra scenario generate day --tle-file iridium-next.tle --seed 201 -o day.jsonl
umbra scenario import openb_pod_list_default.csv --tle-file iridium-next.tle --seed 201 -o alibaba.jsonl
```

Each figure is the mean of seeds 201 to 203. The journal describes the [variants of the wave](weak-workloads.md#workloads).

| Workload | Goodput | Greedy |
| --- | --- | --- |
| A day at true durations: 200,000 tasks on Iridium orbits | 0.967 | 0.902 |
| The Alibaba GPU trace | 0.959 | 0.595 |
| The wave with 20 MB of state on every job | 0.938 | 0.880 |
| With jobs of one second | 0.934 | 0.921 |
| In a run of 40 s | 0.905 | 0.876 |
| With 80% of the jobs pinned | 0.903 | 0.785 |
| With cuts of heat alone | 0.891 | 0.796 |
| With limits that oscillate: periodically, at random | 0.891, 0.866 | 0.903, 0.901 |
| With deadlines after the end of the run | 0.853 | 0.862 |

### Evacuation

60 jobs of 20 MB over a backplane of 400 Mb/s, for which the wire time is 24 s, on 64 cells. Ranges are over three runs
of `bench/run t6-cold t6-warm t6-pinned t6-pinned-warm`, at `2b14e75`, with the four cases at the same time.

| Case | Time over wire time | Target | Longest pause |
| --- | --- | --- | --- |
| Nothing copied beforehand | 1.02 to 1.03 | 1.1 | 0.13 s |
| 10% dirty, after 1.4 GB of earlier copies | 0.077 to 0.080 | 0.2 | 0.07 s |
| Pinned to the platform | 2.02 to 2.03 | 2.2 | 0.17 s |
| Pinned, 10% dirty | 0.129 to 0.133 | 0.4 | 0.20 s |

At 10 Gb/s (`umbra scenario generate evacuation --backplane 10Gb/s`; three runs) the wire time is 0.96 s. The
evacuation takes 3.8 to 4.4 s, with pauses under 0.2 s. All cells share one disk, which makes all three synced copies.
On [four machines](evacuation.md#on-separate-machines) whose links carry only 2 Gb/s, it took 5.1 to 7.1 s at `3837bf6`, where plain TCP needs
3.8 to 5.5 s, with pauses of up to 2.3 s. The source's 8 cores need 2.2 s to capture the states, so they would miss the target on a faster link too.

At `e945a5f`, one hop of the [data path](../docs/checkpoint-store.md), without the simulated backplane, carries 1,314 to 1,595 MB/s.
Capture, transfer and restore of one job run in sequence: a cold move of 3 GB takes 7.5 to 10.6 s for 2.4 s of wire time.

## Throughput and latency

[Inside a shard](../docs/shard.md) describes the load. Every run has fsync and TLS on, and jobs start and
complete on real agents. Latency is in milliseconds, from the time at which a request was due.

[Performance](measurements-0.1.0.md) compares these figures with the targets.

### One shard

A 32-core AMD EPYC virtual machine, on a host with other tenants. Three servers and the load share 16 cores and one
disk; the agents of 4,000 cells and the simulator have the other 16. Each cell of the table lists three alternating
runs of commit `18c4136`. Every request was answered, and the promise check found no violation.

```sh
bench/compare -d 15s unary=400 etcd=400 json=12000
bench/compare -d 60s stream=100000 stream=120000 unary=26000
bench/compare -d 25s etcd-batched=20000,26000 etcd=9000
bench/compare -d 10s etcd=13000
```

| System | Offered a second | p50 | p99 |
| --- | --- | --- | --- |
| Umbra, unary | 400 | 1.68, 1.70, 1.95 | 2.9, 3.0, 3.8 |
| etcd 3.7, plain | 400 | 2.14, 2.14, 2.28 | 3.8, 3.9, 3.9 |
| Umbra, JSON | 12,000 | 3.6, 3.6, 3.5 | 9.9, 11, 9.4 |
| Umbra, unary | 26,000 | 3.8, 4.1, 3.9 | 14, 18, 23 |
| etcd 3.7, plain | 9,000 | 5.8, 5.9, 6.4 | 29, 31, 37 |
| etcd 3.7, plain | 13,000 | Saturated | 11,200, 11,100 and 11,700 decided a second |
| Umbra, streamed | 100,000 | 7.8, 9.3, 10 | 22, 26, 21 |
| Umbra, streamed | 120,000 | Saturated | 118,900, 120,000 and 116,400 decided a second |
| etcd 3.7, batched | 20,000 | 8.4, 7.6, 12 | 37, 27, 43 |
| etcd 3.7, batched | 26,000 | 22, 14, 16 | 145, 95, 84 |

Two more runs of 100,000 a second, of the release's code (`68130d2`), had a p99 of 58 and 22 ms, and one of 110,000 had 167 ms.
At 100,000 a second, 99.1% of the decisions held a reservation, and each server had 1.8 to 1.9 GiB resident. That rate needs the 16 cores and the
disk to itself: beside other work, [two runs of 75,000 a second had a p99 of 235 and 972 ms](serial-loop.md). The
[etcd ledger](../bench/etcdledger/main.go) runs inside its load generator, keeps no timelines and commits
no completions, so it does less than Umbra.

| Roofline | Limit | Measured |
| --- | --- | --- |
| The serial loop, for a task's decision and its exit | 10 µs at 100,000 a second | About 8.4 µs at saturation, and [9.8 on a busy machine](serial-loop.md#roofline-by-stage). It bounds the rate |
| CPU of three replicas and the load, a task | 160 µs on 16 cores | 90 to 93 µs |
| Latency of one request, against etcd's | [0.66](request-latency.md) for gRPC, two hops and one sync alone | 0.79 to 0.86 |

#### Restart and background work

`bench/tails -d 12 -r 20000 -w 500000 fill steady outage catch-up snapshot restart evacuation` measures latency while
the cluster does other work. The first column ran the same phases on five machines, provisioned by `bench/multihost`: three servers of
8 cores, the fleet on 6 and the load on 4. Its snapshot phase lasted 24 s. The second ran the script on single 8-core machines,
which this load nearly saturates. Each lists three runs of commit `18c4136`. Every request was answered, and no promise was violated.

| p99 at 20,000 requests a second, with 500,000 waiting tasks | Five machines | Everything on 8 cores and one disk |
| --- | --- | --- |
| Steady, with compactions | 23, 17, 16 | 145, 25, 74 |
| A follower is down | 22, 23, 17 | 9, 31, 24 |
| It catches up from the log | 21, 26, 19 | 44, 206, 49 |
| It is wiped and gets a snapshot; the leader stays | 21, 20, 24 | 39, 42, 49 |
| A cell with 1.2 GB is drained | 17, 16, 15 | 7,782, 515, 1,630 |

| On the five machines, at that rate, with a million waiting tasks | Result |
| --- | --- |
| A wiped follower receives 2.6 GiB; one run, whose promise check was cut short | Active after 122 s; p99 30, and 42 in the worst 10 s |
| The same with 4.2 GiB; one run of commit `30e1478` | Active after 158 s; p99 30, and 52 in the worst 10 s; no violation |
| The leader is killed and restarts | Ready after 6.8, 9.5 and 7.1 s. p99 of the 12 s with the failover: 388, 204, 111 |
| All three servers are killed and restart; six times | Ready after 9.1 to 10.8 s, since the election waits for the slowest |

The check reported late limits or overdue decisions after five of those six outages, which were not declared to it. After two, the planner
spent the loop on making room for started tasks, and 42% and 51% of the phase's requests went unanswered. A late planner
[no longer does that](tails.md#restarts-with-a-million-tasks), but the outages have not been measured with that change.

#### Soak

```sh
umbra bench --platforms 40 --rate 6000 --duration 30m --retention 30s --checked-rate 0
```

One run of commit `18c4136`, with default settings, on one 8-core machine. Each figure is the median of five minutes, in MiB.

| Minutes | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
| --- | --- | --- | --- | --- | --- |
| Resident memory of the leader | 538 | 540 | 545 | 545 | 549 |
| Of the followers | 478, 479 | 476, 485 | 481, 484 | 483, 486 | 485, 497 |
| Of the agent of 640 cells | 74 | 75 | 75 | 74 | 75 |
| Disk of the leader | 495 | 517 | 498 | 490 | 493 |

Every server's disk stayed between 459 and 580 MiB, and the agent's at 1 MiB. The servers' resident memory rose by 1.5 to 3.8%,
while their Go heaps and open files showed no trend.

### Many shards

Every machine is an 8-core AMD EPYC virtual machine with 32 GiB. A round trip takes 2 to 3 ms, through tunnels that take
about one core of a server. The machines differ in speed, and their hosts withhold up to 1.2 cores of a server. Servers run with
`GOMAXPROCS=7`; each leads one shard of about 4,270 cells and follows two. [bench/multihost](../bench/multihost/main.go)
provisions the cluster. Cores include the tunnels. The commit is `18c4136`, unless a row says otherwise.

#### 64,000 cells through an eclipse wave

15 servers, 64,000 cells in 75 agent processes, 300,000 tenants, 5 million waiting tasks and about 3.8 million running.
A quarter of the jobs commit a checkpoint, 10,000 a second. Four copies of the following run on three machines. Two add
`--protocol unary` to the last line, and two check their history.

```sh
load="--config cluster.json --tenants 300000 --job-duration 95s --pinned 0.01 --connections 1"
umbra bench $load --rate 12500 --waiting 1250000 --warmup 0s --duration 1ms --checked-rate 0 &
umbra bench $load --rate 10000 --checkpointed 0.25 --warmup 150s --duration 300s --checked-rate 200 --output run
```

Every 100 s another third of the platforms ramps down by 35% over 90 s (`umbra limit set`), the second without a forecast,
and the first returns as the third falls. A server is destroyed after about three minutes, with two thirds of the fleet low.
Latencies are those of the worse copy.

| | Seed 201 | Seed 202 | Seed 203 |
| --- | --- | --- | --- |
| A server destroyed | No | Yes | Yes |
| Decided a second; unanswered | 40,000; none | 40,000; none | 40,000; none |
| Streamed, p50 and p99 | 11.2 and 37.8 | 13.3 and 43.3 | 8.7 and 29.6 |
| Unary, p50 and p99 | 9.5 and 36.1 | 10.6 and 38.9 | 10.8 and 31.7 |
| p99 of the worst 10 s; longest request | 76; 196 | 95; 880 | 65; 810 |
| Holding a reservation | 99.9% | 99.9% | 99.9% |
| Promise check of 180,000 tasks and every cell | No violation | No violation | No violation |
| Resident memory a live task and replica, at the peak | 1.7 to 1.8 KiB | 1.7 to 1.9 KiB | 1.7 to 1.9 KiB |
| Cores, each server | 3.4 to 4.8 | 3.5 to 4.2 | 3.3 to 4.2 |
| Cores, each agents' machine | 2.2 to 3.8, on seven | 2.4 to 4.1, on six | 2.8 to 4.3, on five |
| Cores, each load machine | 2.7 to 3.1 | 2.5 to 3.2 | 2.9 to 3.2 |
| Cores of the simulator | 1.5 | 1.5 | 1.5 |

#### Scaling

Streamed jobs of 2 s, 1% pinned, for 15 s after 8 s of warmup. For each shard, four generators together offer 70,000 a second and
hold at most 15,000 outstanding (`--max-outstanding`). That is saturation, at a p99 of 210 to 270 ms. Figures are thousands of
decisions a second, counted by the generators. Each pass uses other machines for the sizes below 15, and runs 6 and 9 side by side.

| Servers | 3 | 6 | 9 | 15 | 15 against 3 | Slowest shard of 15 |
| --- | --- | --- | --- | --- | --- | --- |
| Seed 201 | 122 | 259 | 270 | 441 | 3.6 | 26 |
| Seed 202 | 122 | 219 | 262 | 407 | 3.3 | 21 |
| Seed 203; the three include the slowest machine | 89 | 165 | 323 | 432 | 4.8 | 23 |
| Cores, each server | 5.1 to 6.5 | 4.2 to 6.6 | 3.8 to 6.6 | 3.6 to 6.4 | | |

The target of 4 is missed in two passes of three. The hash gives each shard the same share, so the slowest machines set the rate:
at 15 servers, three of them held nearly all queued requests. Eleven of the twelve promise checks found nothing; that of 15 servers in the first pass did not finish.

#### Other measurements

| Case | Result | Runs |
| --- | --- | --- |
| Goodput with 8 shards against one, 640 cells, the same file; an earlier commit | 0.946 against 0.951 | 1 |
| 6,400 cells in 16 processes, 5 servers and 4 shards on one machine, with data in memory; 324,000 tasks, 10% with state, at 4,000 a second; a leader killed, isolated and paused, a follower wiped, a platform isolated | At `2b14e75`, no violation and no request unanswered; p99 92 ms; goodput 0.914 | 1, after one that found a [fault](transfer-heat.md), and [three that lacked disk or CPU](scale-out.md#ten-times-the-fleet-on-one-machine) |
| A scenario of 1.89 million tasks on 12,800 cells and 3 shards; an earlier commit | No violation; p99 50 ms; goodput 0.947. The runner and its check took 675 MiB, and the check under 4 minutes | 1, after [one that failed](history-checker.md#clocks-on-separate-machines) |
| 3 of 12 shards down for 20 s, 32,000 streamed requests a second; an earlier commit | Requests that need none of them: p99 27 to 30 ms before, 28 to 32 during, and 115 while the backlog drains | 1 |
| 64,000 connections (`umbra agent --session-per-cell`, 150 processes) cut for 4 s at 40,000 requests a second | Every request answered, and no cell fenced by the cut; 96% of the sessions back after 12 s, and all after 24 s. The check reports 4 of 24,000 tasks under P3, as successes whose exit events had not arrived ([journal](scale-out.md#64000-agents-reconnect)) | 1 |
| The same connections without a cut | p99 of each 10 s: 100 to 300 ms. With 4,270 connections a server, each garbage collection occupies every core for 0.3 s | 2 |
| `umbra cluster rebalance` of 185 slots and about 1.25 million request IDs, on 3 servers at 16,000 requests a second; an earlier commit | 43 s; p99 64 ms, and 136 in the worst 10 s | 1 |

## Faults on separate machines

At `18c4136`, five servers on three sites 20, 60 and 80 ms apart, and 640 agent processes on five other machines, played the eclipse wave at 400
requests/s for 240 s. The leader lost power. Then, while two cells with 150 jobs were evacuated, a leader was destroyed, a platform was
destroyed, an evacuating cell lost power, all servers lost power, and a leader was partitioned. No promise was violated, all 86,552
requests were answered, and goodput was 0.922. [The journal](fault-runs.md#the-release-candidate) has the details.

## Long simulation runs

These passed without a violation at `68130d2`, with `-first-seed 5000000`. A fleet seed takes about 0.1 s of one core, and the others 0.04 s.

| Workload | Seeds | Virtual time | Faults | Work |
| --- | --- | --- | --- | --- |
| Fleet | 105,000 | 781 h | 3.7 million | 25 million transactions, 4.0 million checkpoints, 129,023 moves |
| Log | 105,000 | 368 h | 1.7 million | 37 million entries, 367,175 leaders, 144,392 snapshots |
| Recovery | 35,000 | 144 h | 0.5 million | 35,000 forced recoveries, 113,272 snapshots |
