# Every move reserves its own grace period

**Problem.** 36 of 8,000 save seeds [lost work](restore-sweeps.md) to no urgent task, although the planner had a wait for each path that takes a job's power.
In most of 23 traces nobody had taken anything. A job had reached the end of its own profile, and its save began there without the power for its stop signal.

## Options

| Option | Result |
| --- | --- |
| `Apply` refuses every discard without an urgent beneficiary | Built only for [the beneficiary](bug-eviction-outlives-its-cause.md). Whether a task can wait depends on the reservations behind it, and a refusal without a repair would leave a frozen job on its cell. The slack is checked in the simulation. |
| One repair where every transaction is completed | Not built. Whether a move discards work, and whether it may begin at all, depend on the repair's result. |
| One repair where every move begins | Chosen. Each save, drain and rebalancing is a move. |
| Revoke a window that cannot be postponed | Not built. One tenant's overrun could then get another's reserved task rejected. |

## The repair

`ReserveGracePeriod` adds the job's least power wherever its profile lacks any during the grace period, in the transaction that begins the move. It runs again if the cell reports that the power has ended first.
Other jobs are postponed or throttled, in their order or else by deadline, and firm leases keep only their least power meanwhile. If that fails, it tries half of the time.
A move that would still discard work begins only after the wait of every dropped job, which rebalancings and drains had computed differently (`move-skips-power-wait`).

It replaced four mechanisms: the resumption of a suspended job for an eviction, that of a suspended lease, the second transaction after a rebalancing, and the extension beyond an energy quota.
**The planner still grew,** by about 220 lines without tests. The waits in the fits remain, because an instance that starts at once has its epoch before any repair can run.

The sweeps then found these:

| Cause | Change |
| --- | --- |
| A task with slack started at once in the memory of an unsaved lease, since it fitted nowhere later (`eviction-ignores-slack`) | It waits while its slack outlasts the save. |
| A job with `forbid_suspension` was placed directly before a window without slack | It needs up to 15 s of its stop reserve, unless the cell's limits are what is short. Requiring all of it kept jobs from ever starting before an eclipse. An independent test then showed [that it must exclude no task](bug-stop-reserve-rejects-fitting-task.md). |
| Such a job was behind, and got no signal since it might yet exit | It saves if a restart fits. Without that condition, a job that would have finished was rejected. |
| A drained job without a target ran into the maintenance | It saves just before, if it can restart in time. |
| An evacuation that found no holders delayed the job's save, which needs none. A frozen job was fenced during that delay | It delays only itself, and a frozen job has its save time. |
| The grace period was cut short for a deadline that the lost work then missed anyway | It is longer by the unsaved time. |
| A window in the future took the quota of a saving lease at once | It takes it at its start. |
| A critical task took the quota and the memory of a suspended job | The job saves first, if it can get power. |
| A suspended job's release was advanced without a wait | It counts as a save that begins now. |
| [A call from before the signal](bug-call-uses-up-grace-period.md) used up the grace period | It is renewed. |

## The rule in the simulation

| Was | Is |
| --- | --- |
| Any urgent task on the budget, at the stop on the cell | The evictor that the eviction names must outrank the job, in a transaction that takes power or time from it. It, or another higher rank with a reservation there, must be urgent. A covering profile ends the excuse. |
| Urgent is 15 s of slack | The grace period and 8 s. 15 s remain for a moving task, and for one whose reservation ends that near its deadline. |
| A fault or cut anywhere disables the rule | Only a cut of the job's cell, or a fault of that cell, of a receiver or of the servers |
| Any loss within 12 s of the job's deadline is excused | Only if its remaining work leaves less than its grace period and 5 s |

An [independent review](review-of-loosened-checks.md) found five excuses of the first form wider than before, and all five are undone. So a few seeds fail although the planner is probably right:
the expiry of a long job (Save seed 92002806), an overrun whose restart is longer than the rule on power waits assumes (92001936), and [a requeued task](bug-critical-task-loses-to-lower-rank.md).
Another tenant's task still counts as a possibly higher rank.

## Measured

The aim was 20,000 new seeds of each workload without a failure. **It was missed.** Each sweep begins at seed 101000000, except the first, which begins at 92000000.

| Code | Workload | Seeds | Failed |
| --- | --- | --- | --- |
| 2806f916, with the former rule | Save | 3,000 | 12 |
| The change of d9d2ed20, before the review of the rule | Save | 20,000 | 16. Save time: 101001395, 101001587, 101003884, 101003957, 101004348, 101009172, 101009443, 101009700, 101011569, 101011763, 101012298, 101012765, 101017958. Power wait: 101001745, 101011610. Restarts: 101012618 |
| The same | Contention | 20,000 | 5. Save time: 101000177, 101002014, 101011215, 101016209. Restarts: 101012328 |
| The same | Eviction | 20,000 | 1: 101017857. A task that had been dispatched with a partner was rejected just before that cell returned with a result. That resembles `late-report-loses-work`, and was not traced. The seed passes at 2806f916 and at 0eca2d76 |
| With three of the five excuses narrowed or removed | Save | 4,000 | 6: 101000963, 101001218, 101001395, 101001587, 101001745, 101003884 |

No large sweep ran with all five undone, so the present rates are somewhat higher. No transaction was refused. Those of Save and Contention are `contention-loses-save`; the classes come from traces of about half of them:

| Class | Seeds |
| --- | --- |
| The job outlasts its reservation, and what follows cannot be postponed, or forbids suspension and has just started | 101009443, 101009700, 101012765 |
| A quota keeps a suspended job from its grace period | 101001395 |
| The evictor has slack, but fits no later | 101002014, 101003957, 101017958 |
| The job's own deadline ends its grace period or its run, in two cases before an update extends it | 101001218, 101001745, 101011610 |
| An overrun on short leases restarts once more than the rule allows | 101012618 |

Left to try: let a shift also move a window earlier (`TestWindowsChangeTheirOrderForASave`), and let a window that forbids suspension await the exit of a job with a stop signal.

Goodput in `umbra scenario evaluate --no-greedy`, on the same files from seeds 7401 to 7403. Their jobs are synthetic, so this shows the cost of the rules on relocations, moves and evictions, and not that of grace periods.

| Scenario | 2806f916 | 669fc102 |
| --- | --- | --- |
| `wave` | 0.957, 0.955, 0.955 | 0.953, 0.956, 0.958 |
| `stampede` | 0.950, 0.950, 0.942 | 0.949, 0.947, 0.945 |
