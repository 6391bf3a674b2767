# Starting and saving jobs out of contact

Every start and save needed the leader. With contact for a tenth of an orbit, a third of the power stayed idle, and no job saved anything in a gap.

## What a dispatched task is

| Option | Verdict |
| --- | --- |
| A pending task with a granted epoch | Not built. Every revocation of a window would have to become a fence, and schedules would need pending tasks. |
| A started task whose profile begins later | Chosen. Fences, cuts, preemption, moves and the pull of freed power already handle it. |

The price: memory and quota are held from the dispatch on, and users see `SUSPENDED` before the start.

Backfill has no list of its own. The order of the committed starts is the list, and the cell recomputes the leases from the sensed limit in each step.

## When to fill

`BenchmarkContactShares` plays 24 orbits of 120 s on 6 x 4 cells at 1.2 times the budget, with two seeds. A tenth of the tasks are critical, with 5 to 35 s of slack.
Each cell of the table is the share of the offered work that finishes, and that of the critical work. With continuous contact they are 0.916 and 1.000.

| Dispatch begins | 50% contact | 25% | 10% |
| --- | --- | --- | --- |
| Never | 0.768, 1.000 | 0.690, 0.981 | 0.649, 0.826 |
| A twentieth of the gap before it (chosen) | 0.841, 1.000 | 0.887, 0.993 | 0.868, 0.837 |
| A fifth | 0.848, 1.000 | 0.899, 0.989 | 0.869, 0.828 |
| The whole gap's length | 0.877, 1.000 | 0.877, 0.986 | 0.814, 0.743 |

Filling throughout a short contact costs critical work 0.09. A fifth and a twentieth are close, and the later one favors critical tasks. That 50% is worse than 25% is unexplained.
The benchmark has only the planner: it has no backfill, and a cell still took jobs in the first 3 s of its gap, which flatters every row.

## On real processes

One run each of `wave --flat --load 0.9` for two orbits of 120 s, on 6 x 4 cells behind a packet proxy, on a busy machine. The plans were read from files, and liveness did not use them yet.

| Contact | Goodput | Idle power | Jobs fenced | `work_discarded` findings |
| --- | --- | --- | --- | --- |
| 50% | 0.778 | 14% | 234 | 24 |
| 25% | 0.757 | 26% | 0 | 0 |
| 10% | 0.659 | 33% | 8 | 4 |
| 10%, no plan | 0.657 | 35% | 2 | 2 |

So the benchmark's gain did not appear. The untested guess: this workload has little backlog at a contact, since its tasks arrive steadily with short deadlines, and dispatch can send only what is waiting.

## Postponing for the tasks that expire in a gap

With liveness that follows the plans, real processes gave 0.904, 0.802 and 0.776, against 0.940 in full contact. The meters showed each platform 99% used in contact, and 50 to 85% at the end of
its gap. Jobs with slack had taken the contact's power, tasks without slack had expired beside them, and nothing was left to fill the end.

The figures are means of `scenario evaluate` over eight seeds of `scenario generate contacts`, or four where marked. In brackets is the share of critical work that finished.

| Design | 50% | 25% | 10% |
| --- | --- | --- | --- |
| Fill only free load | 0.890 (0.990) | 0.816 (0.946) | 0.770 (0.857) |
| The same, from a whole gap's length before (four) | 0.894 (0.991) | 0.814 (0.950) | 0.766 (0.847) |
| Postpone for any waiter, from a twentieth (four) | 0.901 (0.992) | 0.840 (0.948) | 0.803 (0.847) |
| The same, from a fifth | 0.906 (0.992) | 0.850 (0.948) | 0.807 (0.832) |
| Only for waiters that expire in the gap, from a fifth | 0.906 (0.991) | 0.854 (0.950) | 0.815 (0.860) |
| The same, and free load is filled from a twentieth (chosen) | 0.903 (0.990) | 0.857 (0.948) | 0.818 (0.862) |
| The same, from half | 0.904 (0.992) | 0.857 (0.946) | 0.813 (0.815) |
| The same, with relocation of small jobs | 0.905 (0.991) | 0.856 (0.946) | 0.807 (0.848) |
| One cell of each platform kept for jobs with slack, on the fourth row | 0.901 (0.992) | 0.851 (0.949) | 0.807 (0.834) |

On real processes, with the checker on and no finding, the chosen design gave 0.908, 0.858 and 0.809 (one run each, at a load average of 70 to 120). With estimates that count cells out of contact,
it gave 0.919, 0.867 and 0.828 (50 to 140), against targets of 0.92, 0.88 and 0.82. Without a plan, 10% contact gave 0.786, with 25 fenced jobs.

The trade-off against a later critical task appears only if dispatch takes most of a short contact: from half of the gap's length, critical work falls by 0.05 at 10% contact. The chosen leads cost
it nothing. Five orders of the waiters were within 0.005 of each other.

**What prevents the rest.** The bound ignores contacts. On seed 1, 3.2%, 5.3% and 6.7% of the work has no contact between its arrival and its latest start. A linear program that releases each task on each platform at
its next contact, knows every arrival and splits jobs freely reaches 0.985, 0.960 and 0.933 of the bound. Full contact reaches 0.95, because a task that needs a whole cell rarely finds one. Those tasks are
also most of the reachable loss here (6.8 of 11.6 points at 25%): their slack is often under a minute, in which only one or two platforms are in contact. The products, 0.936, 0.912 and 0.886, are an estimate of what an
online planner of this kind could reach.

## Large tasks before the horizon

At 25% contact, tasks of 900 W or more finished 0.66 of their work, and the others 0.93. The figures are means of `scenario evaluate` over seeds 1 to 16 at 25%, where the planner gave 0.860. Differences below 0.004 are noise.

| Change | Goodput |
| --- | --- |
| Fill free load from a thirtieth of the gap; a sixtieth; a hundredth; never | 0.863; 0.866; 0.862; 0.858 |
| With a sixtieth: no limit on how often a job is postponed | 0.867 |
| With a sixtieth: open the horizon at a third; at a tenth | 0.861; 0.860 |
| With a sixtieth: order by work alone; also pack large tasks that outlast the gap; pack small ones last | 0.862; 0.861; 0.855 |
| With a sixtieth: relocate small jobs | 0.862, and 0.992 of the accepted tasks finish instead of 0.999 |
| Evict for a waiter (eight seeds, against 0.865) | 0.827, and 0.978 of the accepted tasks |
| With the second row, throughout the contact: place pinned tasks; large ones that start at once; large ones at any time | 0.863; 0.868; 0.870 |
| With large ones placed early: fill only with jobs that end in the gap; leave small tasks to a later platform | 0.865; 0.865 to 0.870 |

Most changes only exchange small tasks for large ones. The early placement of large tasks was kept by itself, and ends when the horizon opens: applied beyond that, it cost critical work 0.011 at 10% contact.
On seeds 101 to 124, it gives 0.921, 0.867 and 0.832 at 50%, 25% and 10%, against 0.912, 0.866 and 0.832. So its gain at 25% did not carry over to new seeds. [Link measurements](link-measurements.md) has the real runs.

## Points on board

An instance still has one commit. Out of contact a new point replaces it, so the ledger sees only the last. A version that any report has named is never
deleted on board, since it may have been acknowledged. The point's report is kept in the exit log, which already has one durable record for each task. A restarted
agent sends it with its registration, so that it is recorded before the fence.

## Resumption and handoff on board

`models/dispatch.pml` has the protocol, and [grants-on-board](grants-on-board.md) its implementation. Removing any of these violates it:

- A fence exceeds every granted epoch.
- A grant is adopted at most once, and only if its instance started from the ledger's present checkpoint. A rolled-back disk can use a grant twice.
- The source's resumption is decided only after the partner has reported.
- The partner verifies its copy, and the source's release is durable.

Restarting a persisted schedule under its old epochs was rejected for the same reason: after a rollback, two executions would share an epoch.
