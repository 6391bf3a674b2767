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
