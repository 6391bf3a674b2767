# Where the time goes in the mission on 640 cells

## Question for a machine of 32 cores

What do a request, a cut, an evacuation and a contact wait for when all 640 cells run at the peak rate, and what does each change gain there?
The run needs about 22 cores for 17 minutes. On a shared host its agents wait for a core, which hides every other wait.

## Method

The scenario is `umbra scenario generate mission --duration 4h --time-divisor 15 --byte-divisor 200000 --seed 9101`: 404,070 requests in 16 minutes. The rates of its backplanes and crosslinks
were then multiplied by 100, since handshakes and manifests do not shrink with the bytes. `umbra scenario run --cells-per-process 16` played it with three servers, TLS and fsync, and the cells' data in tmpfs.
Each run had a fresh virtual machine of 32 cores and 64 GB, whose host withheld a varying share of the CPU time. Cells with GPUs divided a platform's process at first, so there were 325 agent processes, and later about 100.

`go run -C bench ./phases` gives the phases from the history. CPU and run-queue times are from `/proc`, between 60 and 900 s, and the loop's shares from profiles of 20 s.

## Before the speed work: 55d6251e

One run. Every promise held, and the goodput was 0.720.

| Phase, in ms | Count | Half | 90% | 99% | Last | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| **Request:** due until answered | 404,070 | 21.7 | 95 | 648 | 623,418 | 2.6, the median of `wave`: two round trips and an fsync |
| A stage waits for the answers to its dependencies | 72,150 | 52 | 160 | 1,705 | 623,404 | 2.6 for each earlier level |
| Sent until planned | 404,070 | 7.4 | 38 | 253 | 8,009 | |
| Planned until answered | 404,070 | 8.2 | 22 | 46 | 215 | |
| **Exit** in contact, until planned | 212,319 | 74 | 555 | 4,014 | 17,910 | About 5: the result's copies and a report |
| **Cut:** until a cell's draw is within it | 112 | 3.3 | 29 | 78 | 78 | 1: a reading and a cap |
| Until committed, in contact | 80 | 73 | 119 | 119 | 119 | 3 to 50: the link's round trip and an fsync |
| **Evacuation:** until a job has a target | 169 | 225 | 541 | 702 | 718 | |
| Until its pause | 166 | 1,560 | 3,696 | 10,088 | 10,761 | |
| Until it has left | 170 | 2,205 | 4,995 | 10,192 | 10,860 | 500 to 700: the state over the backplane's rate |
| Until it has an instance again | 166 | 2,323 | 5,158 | 16,652 | 19,319 | |
| **Contact:** until a cell is ready | 608 | 2,147 | 5,619 | 8,420 | 8,919 | 12: four round trips |
| Until an exit of the gap is planned | 44,921 | 2,555 | 5,923 | 8,806 | 10,768 | 70: a platform's 1,200 exits at a follower's 58 µs |

| Role | Computing, cores | In the kernel | Waiting for a core, s a second | Writes, MB/s |
| --- | --- | --- | --- | --- |
| Agents | 9.1 | 5.0 | 57 | tmpfs |
| Simulator, which forwards all links | 2.0 | 2.0 | 6.2 | |
| Leader | 1.7 | 0.3 | 1.2 | 10.5 |
| A follower | 0.45 | 0.17 | 0.55 | 10 |
| Runner | 0.7 | 0.14 | 0.7 | 0.9 |

The machine was 28% idle, waited for its disk for 0.4%, and lost 7% to its host.

**The leader's loop computes, and everything else waits for it.** It had 80% to 87% of a core, at 2,700 to 3,000 transactions a second: 300 µs each, against a follower's 58. In an execution trace of 15 s it was blocked for 2 ms,
so for the rest it waited for a core. Reports took 40% to 54% of it, ticks 27% to 49%, and submissions 6% to 14%. `reconcileTransaction` was 44% to 56% of all three. A task cost 6.1 transactions.

**Why the last were last.**

- The slowest requests name an artifact that was ingested on a platform out of contact. The runner sends those only once the ingest is acknowledged, which is the next contact.
- 1,587 submissions were refused after a second in the leader's queue, and were sent again.
- The cause of the slow evacuations and contacts is not visible in these figures. The wire was idle for nine tenths of an evacuation.

## After it: 75c3b79c

One run of the same file, on a machine that lost 1.4% to its host and was 39% idle. Every promise held, and the goodput was 0.787. The changes to the policy were developed partly on this seed, in the evaluator.

| Phase, in ms | Count | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- |
| **Request:** due until answered | 404,070 | 4.4 | 14 | 37 | 622,639 |
| A stage waits for the answers to its dependencies | 72,150 | 8.7 | 20 | 144 | 622,635 |
| Sent until planned | 404,070 | 0.4 | 3.8 | 15 | 167 |
| Planned until answered | 404,070 | 2.7 | 5.0 | 12 | 99 |
| **Exit** in contact, until planned | 233,410 | 51 | 161 | 858 | 15,021 |
| **Cut:** until a cell's draw is within it | 112 | 1.9 | 3.5 | 3.5 | 3.5 |
| Until committed, in contact | 80 | 40 | 63 | 69 | 69 |
| **Evacuation:** until a job has a target | 162 | 48 | 181 | 214 | 214 |
| Until its pause | 163 | 491 | 1,542 | 3,324 | 7,062 |
| Until it has left | 167 | 896 | 1,766 | 4,426 | 7,104 |
| Until it has an instance again | 163 | 980 | 2,020 | 4,452 | 7,187 |
| **Contact:** until a cell is ready | 608 | 985 | 2,300 | 4,349 | 4,794 |
| Until an exit of the gap is planned | 57,671 | 1,433 | 3,242 | 4,568 | 6,728 |

| Role | Computing, cores | In the kernel | Waiting for a core, s a second | Writes, MB/s |
| --- | --- | --- | --- | --- |
| Agents | 7.3 | 3.7 | 11 | tmpfs |
| Simulator | 2.5 | 1.7 | 2.7 | |
| Leader | 1.6 | 0.6 | 0.7 | 27 |
| A follower | 0.7 | 0.4 | 0.4 | 25 |
| Runner | 1.0 | 0.24 | 0.5 | 1.1 |

The loop had 69% to 81% of a core at about 3,150 transactions a second, which is 220 to 260 µs each, where a follower took 64 to 80. Reports fell to 15% to 19% of it, and `reconcileTransaction` to 5% to 11%.
Ticks rose to 53% to 64%. A task cost 7.0 transactions and 3.4 decisions, against 6.1 and 3.3, and 13% more tasks succeeded. A replica writes 2.5 times as much, probably because a loop without a backlog makes smaller entries.

A run in between, at b3d4752d, lost 24% to its host. It had a goodput of 0.735 and a p99 of 338 ms. It also had one silent slowdown (P1), whose history was not kept.

### Each change's own gain

The runs above have all changes at once. These entries measure each alone, on smaller fleets.

| Entry | Largest gain |
| --- | --- |
| [Incremental reconciliation](incremental-reconciliation.md) | 280 to 349 µs a transaction became 103 to 122, in the evaluator on 48 cells |
| [Goodput](mission-at-full-size-goodput.md), with where the rest goes | Six changes of 0.005 to 0.010 each |
| [Evacuations](loaded-evacuation.md), with what they waited for | Each start of a job stopped its cell's reception for 1.2 s: 5.6 to 9.8 s became 2.1 to 3.3 |
| [Agents](small-copies.md) | A third less CPU time, of which three fifths are the harness's |
| [Large cuts](limit-only-cut.md) | 1.6 to 2.0 s became 1.2 to 1.8, on 6,400 cells |

### Against 0.4.0

The first 270 s of the fresh seed 9203, which have about 600 requests/s, alternately on one machine of 32 cores. 0.4.0 had a patch for its link emulator's leak. cef47f95 lacks the later changes to evacuations and goodput.

| Three runs each | 70a070e9 | cef47f95 |
| --- | --- | --- |
| Lost to the host, % | 6, 36, 0 | 0, 15, 0 |
| Decision p50, ms | 28, 334, 17 | 6.1, 9.3, 5.1 |
| p99 | 1,291, unanswered, 136 | 39, 74, 29 |
| p99 of the worst 10 s | 11,896, unanswered, 208 | 66, 147, 48 |
| The loop, % of a core | 85, 58, 89 | 66, 59, 63 |
| Agents, cores | 16.0, 9.4, 16.0 | 11.0, 10.5, 10.5 |
| Memory, GiB | 17.7, 17.7, 17.8 | 10.9, 10.7, 11.2 |
| An evacuation; its longest pause, s | 14, 160, 11; 14, 124, 181 | 8.3, 9.0, 8.0; 8.7, 5.4, 6.1 |
| Reserved windows kept | 99.5%, 96.7%, 99.3% | 97.8%, 98.0%, 97.7% |
| Goodput, with most jobs unfinished at the end | 0.310, 0.098, 0.310 | 0.297 three times |
| Promises | P1, P2 and P3 violated in the second run | Held |

The kept windows and the early goodput are worse than in 0.4.0. The evaluator does not show the first as a trend. On three missions of 48 cells, 0.4.0 and 2806f916 kept 99.6% and 98.9%, 98.7% and 99.7%, and 99.7% and 99.5%.
In both, most revoked windows are those of a dominant tenant, which a higher rank takes as documented.

On real processes, the whole mission at 23618214 kept 95.3% of 20,295 windows. Of the 950 others, 880 went to a limit that fell without a forecast, 544 of them for heat, which the evaluator does not model.
That fuller cells leave less margin for this is an inference. The same run held every promise, with a goodput of 0.789 and a p99 of 72 ms, on a host that withheld 5%. One evacuated job was paused for 19 s, which was not traced.

Critical work fell from 0.93 to 0.88 and from 0.95 to 0.85 in two of those missions. In the second, which was traced, all of the loss is one tenant's tasks beyond its critical share, which rank as excess. Other tenants' work gained what it lost.

A full shard keeps its speed. In `umbra bench --duration 12s --eclipse` at 20,000 requests/s, alternately on 32 idle cores, the p99 was 147, 21 and 24 ms at 70a070e9, and 27, 25 and 23 at 73fc0d23.
The estimated goodput was 0.932 to 0.951, and 0.937 to 0.946.

## Pushed further

| Run | Commit | What happened |
| --- | --- | --- |
| 620 requests/s for 450 s. The leader is killed; all ground links are down for 50 s, and a cut of the whole fleet follows their return by 1 s; then a cut while crosslinks carry 50 kb/s | 244acaba | The agents lacked CPU time throughout. P2 to P5 held, and P1 was [violated 26 times](bug-saturated-leader-delays-stop.md). Two cells that degraded during the congestion saved none of 134 jobs. The simulator's proxy was at its limit of connections, and 72 cells did not repeat that, but the cause is not confirmed. |
| The first two faults, in the first 240 s at 15 times the speed | 146ef7d8 | Every promise held. Commits never paused for 150 ms, also not at the kill. The cut committed in 0.8 s, and half of the cells were ready after 1.3 s. For 9 s the leader served reports first, at 5,500 transactions a second, and refused 1,427 submissions, which were answered within 8.7 s. |
| The whole mission at `--time-divisor 22`, which is 620 requests/s, on the machine of the last table | 75c3b79c | Every promise held, and the goodput was 0.788, so 1.5 times the rate cost none. The p99 was 58 ms, and 412 in the worst 10 s. Evacuations took 3.6 to 5.3 s, and one job of 179 was not saved, which was not traced. |

Links at their true ratios were run only on [a small fleet](loaded-evacuation.md).

## What stands in the way

| Target | Measured | Obstacle |
| --- | --- | --- |
| 90 µs a transaction, and a loop that is 30% busy | 220 to 260 µs; 69% to 81% | Ticks took the time that reports freed. Their searches mostly fail, and no function has over 5%. Pacing them was not tried, and must be weighed against goodput. |
| A p99 of 25 ms; 50 in the worst 10 s | 37; 178 | One call is planned within 15 ms and answered within 12 more at p99, but a stage's time includes a call for each earlier level of its pipeline. |
| A goodput of 0.80 | 0.787 | The first gap, the start and the end cost 0.16 in [four hours](mission-at-full-size-goodput.md). |
| An evacuation in twice the wire time plus 1 s; a pause of 2 s | 7.1, 2.9 and 3.0 s against 2.2 to 2.3; 2.0, 2.1 and 1.4 s | Nine tenths of the jobs leave in 1.8 s, so it is the tail. A pause also ends before the job has power again. |
| A cut of 6,400 cells in 1 s; of 64,000 in 2 s | 1.2 to 1.8 s; 6.6 s | [The serial commits](limit-only-cut.md) alone take 0.7 to 1.0 s. |

## The leader's other goroutines

A third of the platforms get each record as a delta. S2 builds a table of 32 kB for each dictionary, and cannot reuse one, which was 47% of all that the leader allocated, and so of its collections.
A plain delta with a table on the stack replaced it. On 80,000 revisions of a mission, with a mean of 373 bytes, it took 3.0 µs and 59 bytes each, and S2 12.3 µs and 65 bytes. It compresses nothing within a record, so a first version is as large as before.

## With the links as scaled

Without the factor of 100, a backplane has 750 kb/s, and handshakes and manifests of full size congest it. The goodput is then low, but every promise must hold.

**The first run, at 75c3b79c, failed.** The cells' data grew to 40 GB of tmpfs, and the kernel killed the three servers at 738, 784 and 874 s. The host withheld 13% of the CPU time. The goodput was 0.065, and evacuations saved 21 of 241 jobs.
25,911 tasks had outlasted their deadlines, the first at 477 s. All 8 violations of P2 and 92,518 of P4 followed the loss of the quorum. The history was incomplete, so P1, P3 and P5 are unknown.

**Question for a machine of 32 cores:** do the promises hold while the memory lasts, and what fills it?

| Run | Lost to the host | Goodput | Promises |
| --- | --- | --- | --- |
| All 960 s at 2806f916, with 16 GB of swap | 5% | 0.085 | No finding until the host began to swap, at about 690 s. That stalled every disk, and the shard had no leader for 35 s. Then P1 was violated 227 times, P3 56 and P4 211. All 22 late publications ended after it. |
| The first 600 s at 515a32d9 | 17% | 0.066, with most tasks unfinished | All held, and only cells with a fault were fenced. Evacuations saved 16 of 268 jobs, whose states needed two to four times the warning. |

- The violations of P3 were [a bug](bug-disk-stall-discards-results.md). The one violation of P1 that was traced was [a late deferral](bug-saturated-leader-delays-stop.md).
- The memory holds the jobs' states and the results that wait for a link: 50 MB a second, against 24 GB in all with fast links. The agents grew from 6 to 16 GB meanwhile. So the whole run needs about 80 GB.
- Most of the 234,533 failed copies were dials that timed out. The simulator had about 16,000 descriptors throughout, which is its proxy's limit of 12 connections a cell. The machine refused more than 20,000 descriptors,
  so these runs cannot tell how much of the low goodput is that limit's.

## After the fixes of decisions, saves and gaps: 20f6cb25

One run of the mission with fast links, on a machine that lost 15% to its host. Every promise held. The goodput was 0.783, and the p99 132 ms, or 258 in the worst 10 s.
The evacuations saved all 195 jobs, in 7.6, 2.6 and 9.4 s. The latencies are not comparable with those of the last table, whose machine lost 1.4%.
