# One phase, one eviction record, and leases for overruns

**Problem.** Fifteen paths took resources from a job, with eight calculations of a save time. Thirteen fields encoded the lifecycle,
and the reason shown to users was control state, so each new path could erase a scheduled eviction. An overrun was a series of
reservations, each of whose ends looked like free capacity. Fixes kept causing regressions, and eight known issues had this cause.

**Decision.** `Task.phase` is stored, and `Apply` checks it against a table. `Task.eviction` holds the cause, the signal and the release.
An overrun has `Task.lease` on a second layer that admission ignores. `preemption.ReconcileCell` runs inside every transaction
that changes a cell with a lease or an eviction, so no caller can forget it. Leases and scheduled evictions use one algorithm: remove the
revocable instances from the timeline, and add each back, by precedence, until its first shortfall.

| Option | Result |
| --- | --- |
| Shorten leases in a later tick | Not built: the committed profiles would exceed the limit meanwhile. |
| A flag that marks `reservation` as leased | Not built: a job that borrows unused power will need both. `Apply` still refuses both at once, and `ledger.GetProfile` is the one function to change. |
| Convert overruns when an old record is decoded | Not built: it changes the footprints under which an old log was checked. The planner converts them at their first retry. |
| Reserve every candidate's grace period before the fit, as before | Replaced: the plan is made first, and made again from the end of its actual victims' saves. |
| Predict whether a due window can start after its evictions | Replaced: the prediction omitted storage, and evicted in vain. The evictions are now applied, checked and reverted. |
| A flag that keeps a job that lost its overrun from stopping another | Replaced by a doubled estimate. Jobs of 12 s that declare 1 s and cannot save need up to 4 instances instead of 2 or 3, and all succeed in the 24 cases. |

**What went wrong first.**

- A lease that was requested from the present time found no power if its instance began 100 ms later. The job was stopped and restarted without end.
- A job that began to overrun into a due window got an empty lease, and was stopped unsaved: 14 of 600 contention seeds. Postponing the window at its
  start was too late. It is now postponed in the transaction that grants the lease.
- A loop that commits one task after another read stale records, because a transaction now also revises leases. `State.RereadTasks` fixes that.
- A suspended job cannot handle its stop signal, and loses its work if it is evicted later. So a lease whose job saves only on that signal gets it before its power ends.
- An interrupted batch task could drop a standard job that had run for less time. It now must outrank its victim.

**Measured.** Mean goodput of nine seeds on 160 cells: `wave` 0.9560 (0.9575 before), `stampede` 0.9481 (0.9474). Single seeds differ by up to 0.012 either way.

**Not done.** Drains and maintenance still start their moves in `planner/migration`, without an eviction record. A job with a stop signal and
`forbid_suspension` keeps its stop reserve, since a window directly behind it would otherwise leave no power for the signal. The planner did not get smaller.

## The size of the planner

The redesign was to leave a smaller planner, and did not. These are the lines of `internal/planner` without tests, with comments and blank lines. Each file counts whole toward its main concern,
so the older concerns include what the new ones added to their files.

| Concern | a41727b4 | 0.3.0 | Change |
| --- | --- | --- | --- |
| Gaps, and dispatch ahead of them | 0 | 1,440 | +1,440 |
| Pipelines and dependencies | 561 | 1,621 | +1,060 |
| Profiles and lending | 0 | 665 | +665 |
| Link load, crosslinks and ground cells | 0 | 664 | +664 |
| Devices and requirements | 0 | 287 | +287 |
| **New concerns** | 561 | 4,677 | +4,116 |
| Preemption, evictions, saves and overruns | 3,173 | 3,796 | +623 |
| Quotas and tenants | 882 | 1,414 | +532 |
| Copies and checkpoints | 2,654 | 3,119 | +465 |
| Lifecycle, reports and commands | 2,058 | 2,453 | +395 |
| Telemetry and cuts | 635 | 911 | +276 |
| Liveness | 920 | 1,176 | +256 |
| Admission, placement, queues and the loop | 4,377 | 4,561 | +184 |
| Estimates | 1,194 | 1,309 | +115 |
| Moves and maintenance | 1,093 | 1,095 | +2 |
| Restores | 1,768 | 1,688 | -80 |
| **Older concerns** | 18,754 | 21,522 | +2,768 |
| **All** | 19,315 | 26,199 | +6,884 |

New concerns explain 60% of the growth. The code that the redesign replaced grew by a fifth, where its review had expected it to shrink.

A search for code to delete found little:

| Search | Result |
| --- | --- |
| `deadcode` from the commands, and declarations that nothing names | No unreachable function in the planner. Two accessors serve only tests. |
| Runs of three or more equal or like lines, without imports | Mostly refusals and dispatch tables. The longest shared logic has five lines. |
| Coverage by the planner's short tests (93% of statements) | The uncovered branches of moves, repairs, liveness and the lifecycle handle faults or conflicts. None was found to be dead. |
| Reading `migration` and most of `replication` | Both indexed the moves of each platform, a chain was designated in two places, and an abort committed in four. Merging them removed 14 lines. |

So no cleanup reaches 19,315 lines. That would take the removal of features, or of the rules that earlier bugs added.
