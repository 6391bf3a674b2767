# The link targets on real processes

All figures are of 699470c5 unless another commit is named, with TLS, fsync and the checker on, on seeds 201, 202 and 203, which nothing was tuned on. Up to eleven runs shared five cores of a busy host.
Their data was on tmpfs, as in the first evaluation of links, so no figure includes a disk's latency.

## Goodput

Each run is `umbra scenario run FILE --output DIRECTORY`, with emulated links.

- Contacts: `umbra scenario generate contacts --contact-share SHARE --seed SEED`, and `--unplanned` for the rows without a plan.
- The others: `umbra scenario generate wave --platforms 4 --cells-per-platform 16 --tenants 300 --seed SEED`, with the row's `ground_link` and crosslinks of 40 ms in the fleet line. The gaps and the loss at 1.5 s begin
  with a `link` event at time 0, since the fleet is otherwise never ready at once.

Each file's `end` was moved by 10 s, which adds no task and changes the bound by under 0.001%. A job that exits just before the last deadline is then acknowledged before the final state is read. The column
"By the old end" counts only what was acknowledged without those seconds, and the verdicts use it.

| Link | Target | Goodput | By the old end | Jobs fenced | Verdict |
| --- | --- | --- | --- | --- | --- |
| 700 ms, a gap of 2 s every 15 s | 0.88, none fenced | 0.914, 0.901, 0.891 | 0.913, 0.900, 0.884 | 0 | Met |
| 50 ms, 128 kb/s | 0.90, none fenced | 0.945, 0.923, 0.941 | 0.945, 0.921, 0.936 | 0 | Met |
| 1.5 s, 1% loss, a gap of 20 s every 60 s | None fenced | 0.743, 0.771, 0.768 | 0.691, 0.730, 0.695 | 0 | Met |
| 50% contact | 0.92 | 0.923, 0.919, 0.897 | The same | 0 | Missed: the mean is 0.913 |
| 25% contact | 0.88 | 0.866, 0.855, 0.855 | The same | 0 | Missed |
| 10% contact | 0.82 | 0.835, 0.831, 0.824 | 0.834, 0.831, 0.824 | 0 | Met |
| 50%, no plan | 0.79 | 0.905, 0.882, 0.889 | The same | 124, 116, 127 | Met |
| 25%, no plan | 0.73 | 0.841, 0.838, 0.846 | 0.831, 0.838, 0.846 | 20, 32, 22 | Met |
| 10%, no plan | 0.65 | 0.793, 0.785, 0.788 | 0.771, 0.783, 0.788 | 13, 27, 24 | Met |
| No crosslinks, unplanned, three ground cells | 0.92 | 0.951, 0.939, 0.934 | 0.951, 0.932, 0.934 | 0 | Met |

The checker reported nothing in these 30 runs. Without a plan, 63% to 100% of the reserved windows were kept. The default `--platform-timeout` of 15 minutes was not scaled to these orbits of 120 s, and so never expired.

The emulator has no congestion control. So the first two rows also ran in network namespaces behind a packet proxy, with the kernel's TCP and the unchanged `end`:

| Link | Goodput | Jobs fenced | Findings |
| --- | --- | --- | --- |
| 700 ms with gaps | 0.896, 0.901, 0.891 | 0 | 4, 2 and 13 `late_publication`; 32 `reserved_over_limit` in the third |
| 128 kb/s | 0.910, 0.920, 0.925 | 0 | None |

Seed 1 gave 0.863 at 700 ms on 08b970b7. Another 0.016 of its bound was in 33 tasks that were unfinished at the end.

**A publication after a gap took over 5 s at 700 ms,** until it was [compressed](publications-after-gaps.md). The checker is not told of the proxy's gaps, but they do not explain every finding. In the third run, a publication that was sent about a second after a gap
took 7.2 s, behind earlier ones. The slowest of each run took 6.4, 7.7 and 7.9 s, against 2.0 to 2.6 s on the emulated link. The first findings of that run have reservations 2 W above a falling limit. No real draw exceeded a limit.
TCP's backoff and its reduced window are the likely cause, which was not confirmed. One publisher served all four platforms there. No test shows this, since it needs the kernel's TCP and root.

### What prevents 0.92 and 0.88

The table has the shares of the offered work that did not finish, in percent, over the three runs. Full contact gives 0.950, 0.955 and 0.948 on these seeds in virtual time.

| Lost work | 50% | 25% | 10% |
| --- | --- | --- | --- |
| No contact of an allowed platform between the arrival and the latest start | 2.1 | 4.6 | 5.8 |
| Other tasks of 900 W or more | 6.0 | 7.5 | 7.2 |
| Other smaller tasks | 1.4 | 2.8 | 4.6 |
| Cancelled | 0.7 | 0.7 | 0.7 |

No scheduler on the ground can start the first kind. `umbra scenario bound` proves that contacts leave 0.976 to 0.992 of the bound at 50%, and 0.945 to 0.974 at 25%. The runs reach 0.90 to 0.95 and 0.88 to 0.92 of that.
So the targets are not proved impossible. What remains is mostly large tasks: one needs half a cell or more, on one of the few platforms in contact, where small jobs without slack have already been accepted.
Only a planner that knows the arrivals, or breaks those acceptances, has that cell free. [Dispatch](dispatch.md#large-tasks-before-the-horizon) lists the policies that were tried. None gains more than 0.01.

### Results that are acknowledged an orbit late

At 10% contact, the time from the first contact after an exit to its acknowledgement is 0.5 to 0.6 s at the median, and 1.2 to 1.4 s at the 90th percentile. For 32, 31 and 22 of about 1,790 results it is over 60 s, and at most 119 s.
Each of these 85 jobs started and exited within one contact. No other platform is then in contact, so the remote holder has no record of the object yet, and refuses the copy. When it has one, the source is in its gap, and cannot report.
The task still counts by its exit time. Letting the holder report the copy would shorten the delay to the next contact of another platform, and is not built.
It needs the ledger to keep the refused exit, and to count receipts that are up to an orbit old, from disks that may have been lost since. P3 allows neither, so all three copies would have to be on platforms in contact.
A holder cannot take the copy earlier, since [it deletes what its schedule omits](link-plans.md#holders). The second design [was built later](bug-result-waits-an-orbit.md).

## Evacuation

Behind the packet proxy, a cell with 20 synthetic jobs of 2 MB degrades. Their wire time on the backplane is 3.2 s, so the target is 4.2 s. The time ends when its neighbors draw all of the jobs' power.
The cell is then killed. All 20 jobs continued in every run. These runs have no checker.

| Links | Seconds | Verdict |
| --- | --- | --- |
| A planned gap of the ground link, and no crosslinks (5de58b95) | 1.6, 1.7, 1.4 | Met. That is below the wire time, presumably since the partners hold earlier versions. |
| A planned gap of the crosslink | 3.5, 3.5, 3.6 | Met |
| The crosslink has failed unnoticed, 10 s earlier (5de58b95) | 9.6, 9.5, 9.5 | Missed. A [probe](crosslink-failures.md) has since made it 4.1 to 4.3. |

In the last case the moves first go to other platforms, and turn to the backplane after `crosslinkGraceTime`, which is 5 s. Always choosing a neighbor [would cost every small job its acknowledged handoff](crosslink-failures.md).
Without a plan or an estimate for the ground link, no job leaves during a gap, since no grant has been committed.

## Control bytes

IP bytes to the agents of a platform of 16 cells, behind the packet proxy, over 90 s idle and 60 s full. A full cell has 60 jobs that checkpoint each minute. The publisher adds 0.6 to 1.3 kb/s. These runs have no checker.

| Agents | Idle, kb/s (target 4) | Full, kb/s (target 40) | A cell's reconnection, kB (target 6 plus the changes) |
| --- | --- | --- | --- |
| One a cell, 50 ms | 47.7, 46.6, 47.5 | 108, 104, 109 | 1.0, 0.6, 15.0 |
| One a cell, 700 ms | 25.8, 26.1, 26.1 | 90, 93, 93 | 16.5, 13.6, 23.5 |
| One process for the platform, 700 ms | 1.7, 1.7, 1.7 | 56, 56, 46 | 4.2, 3.0, 13.8 |

A reconnection is the bytes around a gap of 3.75 or 7 s, less the mean of a full cell for that time. Checkpoints come in bursts, so this does not separate the changes: four more runs of the last row gave 5.6, 11.6, 15.3 and 15.2 kB.
That target is therefore not shown to be met. At 700 ms each separate agent made six connection attempts.

In the third run of the last row, 19 of 1,920 tasks had a new epoch without a move, or the reason `CELL_LOST`. The agent had been without its sensor for 12 s, before the gap, while further fleets started on its cores. That is the likely cause, but the
tasks' histories were not kept. The other eight runs and the four repetitions had none.

That outage was later injected alone, under 1,920 jobs, and fenced none: neither 12 s of a stopped simulator nor 12 s without one agent's sensor, once each before and after [the queue of transfers](transfer-queue.md).
Up to 515 jobs moved, as they should. The outage followed by a gap was not tried, so the 19 remain unexplained. Congestion did cause [spurious fences](bug-congestion-discards-results.md), which are fixed.

**What the idle bytes are.** The rows' connection counts separate two terms. A certificate check opens a TLS connection about every 45 s, for about 3 kB, which is 8.5 kb/s for 16 agents. The rest is heartbeats of about 140 bytes each, of which 126 are
the headers of TCP, IP and TLS and the acknowledgement of the reply: 38 kb/s at 50 ms, and 17.5 at 700 ms.

**What prevents 4 kb/s.** The checks alone are twice the target, and longer intervals would delay revocations. Heartbeats fit only at one in 4.5 s, and a cell is unreachable after 3 s. So only a shared session reaches it, as the last row shows.
A relay for separate agents is [not built](agent-connections.md).

**What prevents 40 kb/s.** A shared session still needs 46 to 56 kb/s, which is 350 to 430 bytes for each of 16 checkpoints a second. The target leaves 300.

**Longer heartbeats were tried, and not kept.** With 0.9 s instead of 0.4 s from a round trip of 20 ms, the link of 50 ms carried 28.8 kb/s idle and 89 full (one run), and the link of 700 ms has that interval already.
With a gap of 2 s every 15 s, cells became unreachable 200 and 182 times instead of 100 and 76, and 0.971 and 0.961 of the windows were kept instead of 0.986 and 0.976. Goodput was 0.906 and 0.911 instead of 0.894 and 0.898.
The rate of bulk data doubles with each heartbeat, so it would also take twice as long to fill a short contact. The target would be missed sevenfold either way.

## A lost region

The target of 1 s is missed: answers paused for 1.52, 2.34 and 1.11 s, with goodputs of 0.955, 0.928 and 0.949 and no finding. [The leader's region](leader-region.md#a-shorter-timeout) has the causes.

## Runs that were discarded

Four earlier runs on a disk gave 0.29 to 0.87, with fenced cells, two `work_discarded` findings, and violations of P2 and P4. Every agent of `umbra scenario run` copied the binary of 74 MB and probed process mode, which no scenario uses.
With several fleets of 64 cells starting, the load average was 300 to 1,300, and processes stalled for seconds, of which the checker was not told. The agents now start without that mode.
