# Who must wait for a save

**Problem.** About 2 of 1,000 contention seeds failed, most because a job lost unsaved work to a task that could have waited.
The guess was one cause: a waiter takes an overrun's lease at once. Traces of 30 seeds showed a dozen, of which that was one.

## Options

| Option | Result |
| --- | --- |
| A lease holds a rolling reservation of its save time | Not built. Admission would depend on leases again, which [the leases replaced](phases-evictions-and-leases.md). It also misses the seeds in which no save was possible. |
| Refuse in `Apply` a transaction that ends a lease early | Not built. An urgent task and a cut may do so, and the ledger cannot tell which slack was left. |
| Convert an overrun to its lease in the transaction that starts it | Not built. If that lease were empty, the ledger would refuse a start with a deferral. |
| Four rules, below | Chosen |

## The rules

| Rule | What went wrong without it |
| --- | --- |
| A lease whose end discards work is **firm**: it has no lent power, and keeps what it has against other leases | An owner reclaimed its power, or an earlier lease was renewed, and the job was fenced at once. One restarted every 2 s. |
| Every fit waits for the saves of the leases that it ends, and a reservation takes quota only from its start | Only new instances waited. A resumed or faster job did not, and once it did, it still took the quota at once. |
| A save is always possible: without enough holders it ends as a recovery point on its own cell, and with `process` or `automatic` checkpoints it needs no power | The save never began while the other cells were draining or in maintenance, and a cut fenced a job with `forbid_suspension` unsaved. |
| A waiting overrun has no window | Two overruns alternated every 1.5 s. Each reserved behind the other's first profile, and that window outranked the other's lease. |

Three exceptions were deleted: no wait for a job that had run for under 1 s since a restart, none while its move was in a backoff, and none if
a window could only be postponed beyond the end of the save. A task now also waits for a postponed job to resume and handle its stop signal.
A move to a cell where it must evict first saves on its source; that test had counted the victim's save time twice.

Later sweeps added these. A gain in time, such as an earlier window or a borrower's reservation, never costs a lease its save. A start counts the leases that it
evicts because another job has outlasted its reservation. The wait is halved down to 100 ms instead of 1 s if the task fits only a little later.

An independent test on real processes found two more, which need a quota. A dispatch took its quota at once, so it now waits for a save in progress.
A window took its quota at its commit, 100 ms before the start that the leases had been cut to, which emptied a second lease. The contention workload has no gaps, and so cannot show the first.

**A wrong step.** The first form of the frozen save applied to every job with `forbid_suspension` and no profile. It fenced one with a stop signal
whose deadline had just been extended, and which used to continue (1 of 6,000 seeds). It now needs a job that can save while it is frozen.

## Futile evictions

| Cause | Change |
| --- | --- |
| A window evicted for memory on a cell that only stored its copy | Only its storage counts there. |
| A suspended job took a borrowed lease, and so lost its footprint to a window | A new lease must keep its footprint until it ends. |
| A borrower near its deadline was stopped as soon as a window claimed its memory, and the window was revoked in the next transaction | It runs until its eviction. |
| The lowest rank was evicted first, although a later victim sufficed alone | The plan spares each earlier victim again if it can. |

## Lower ranks and critical windows

A job that has outlasted its reservation, and has yet to report that, is not on the timeline, so a critical window waited for it until its rejection.
It now waits for half of its slack, and is then nominated again. One that awaits a job's exit for its quota tries again at that exit, and not up to 500 ms later. That closed `lower-rank-blocks-critical-task`.

## Measured

Contention seeds that failed. The checker changed in between: it judges urgency when the profile is taken, and it lost its exemption for every overrun beside a reservation.

| Code | Checker | Seeds | Failed |
| --- | --- | --- | --- |
| 08b970b7 | The same commit | 5,000 from 4,000,000 | 10 |
| With firm leases, waits in every fit, and critical windows | 08b970b7 | 4,000 from 4,000,000 | 4 |
| With quota from the start, and saves on the own cell | 08b970b7 | 4,000 from 4,010,000 | 2 |
| With frozen saves | Without the exemption | 6,000 from 4,020,000 | 5 |
| 117d5cc2 | The same commit | 7,000 from 4,030,000 | 8 |
| With waits for promoted borrowers | 117d5cc2 | 7,000 from 4,040,000 | 6 |
| fc859f5d | The same commit | 8,000 from 4,050,000 | 6 |
| 2625ff05 | The same commit | 20,000 from 4,100,000 | 24 |
| 2122168a | The same commit | 3,000 from 4,200,000 | 6, which all fail at 2625ff05 too |

The command is `go test ./internal/harness/simulation -run 'TestContentionWorkload$' -first-seed N -seeds K -max-failures K`. The 24 seeds, less 4,100,000:

| Class | Seeds | State |
| --- | --- | --- |
| An update raised a limit at which the cell had just ended the job | 79, 1367, 1748, 3940, 5423, 6010, 10129, 12255, 12608, 14838, 19418 | `raised-limit-repeats-work`. Before 4e016b47 the task failed, which this rule does not flag. |
| A window came to need a lease's memory shortly before its start | 7091, 8679, 11674, 19301 | `eviction-omits-save` |
| A critical task evicted a suspended job with a stop signal | 11412 | `eviction-omits-save` |
| A suspended job was rejected before its scheduled eviction | 8469, 14728 | Probably `extension-costs-deadline`, as in two earlier seeds |
| A critical window was reviewed, and the eviction names another window | 2009, 2136, 14331 | Not diagnosed further. The rule expects the reviewed window's id. |
| Others: one restart too many, a preemption for no task, an urgent extension of a peer | 1087, 6927, 18392 | Not diagnosed |

At 2122168a, from seed 4,200,000, the eviction workload passed 2,500 seeds, the fleet workload 2,000 and the ground workload 1,500. The pipeline workload failed 1 of 400:
in seed 4200002 an agent restarted while a stage that had exited on board still awaited its producer's result, and the stage was recalled. The rule against discarding an ended
job exempts a restart by its reason code, and the recall replaces that with `WAITING_FOR_DEPENDENCIES`. It could not have kept that result: its disk was rolled back to an image from 0.13 s before the stage began. [A stricter rule](time-limits.md#a-restart-is-no-excuse) now checks that.

Goodput in `umbra scenario evaluate --no-greedy`, on the same files, generated by a41727b4 with seeds 7101 to 7103:

| Scenario | a41727b4 | 117d5cc2 |
| --- | --- | --- |
| `wave` | 0.961, 0.955, 0.954 | 0.959, 0.959, 0.955 |
| `stampede` | 0.952, 0.944, 0.939 | 0.950, 0.942, 0.951 |

## A save as a reservation

**Problem.** The rules above act where a task gets a reservation. But a claim on a lease also arises between reservations that exist: a job begins to overrun, is extended or is slowed.
Only the first lease of an overrun postponed anything, and only one window. That was `eviction-omits-save`.

| Option | Result |
| --- | --- |
| Delay the window at its start, if the save is still in progress | Not built. The lease's power has ended by then, and `Apply` lets no release be postponed after the signal. |
| Postpone in the victim's next retry | Not built. The window can be due first, and a lease that is cut to nothing is fenced in the same transaction. |
| In `ReconcileCell`, fit the conflicting window again | Passed the two tests of the issue, and three of the four seeds above. It failed wherever later windows had filled the cell. |
| In `ReconcileCell`, place all windows and suspendable jobs again in their order, behind the save | Chosen. One that cannot move is pinned, and the others are placed again. Without a gain, it tries half of the save time. |

It replaced `postponeWindowForSave` and `postponeWindow`. It does not replace the waits in the fits: an immediate start has issued its epoch before the transaction is completed.
Nor does it replace the stop reserve, which also holds against a window without slack. So the planner grew by about 500 lines, where it was meant to shrink.

The contention workload showed about one such loss in 3,000 seeds, too few to find the causes in the time at hand. `TestSaveWorkload` showed 11 failures in its first 3,000 seeds. The two found these:

| Cause | Change |
| --- | --- |
| A window starts 100 ms early. If its predecessor had not exited yet, it evicted a lease that was planned to stay. | It awaits the vacancy. |
| A task did not wait for a suspended job without a lease, and a critical one for none. | All wait. Others are postponed for the grace period, and the job saves at once, so the window can begin early. |
| A job with `forbid_suspension` could not delay its extension. | It runs at a lower power during the save, if it can. |
| A task that fitted only into the time of a save took that time. | It waits, if its slack outlasts the save. |
| A renewed lease took the quota of a firm one. | Firm leases keep their quota, as they do their power. |
| An overrun that the ledger noticed before the report counted as a restarted one, which postpones nothing. | Only a job that has just resumed counts. |
| An update took the power of a saving lease, and a lack of energy quota fenced a job that had no power left. | The first keeps its grace period. The second stays suspended. |
| An overrun restarted every 2 s: placement counted a firm lease by its need, and the allotment by its grant. | Both count the grant. A restart needs one run, with a short grace period in full. |
| A critical window was blocked by a conflict after its start, and evicted a job for a later window (4102009, 4102136). | Only its start counts. |
| A task outranked a peer of its own tenant, because each is ranked without its own usage (4118392). | It never does. |
| A critical task's lease counted against the critical share, and a critical window that had awaited its predecessor was revoked for a later one. Both caused rejections. | Leases do not count, and such a window is nominated again. |
| A plan restored the profile of an evicted job, and with it lost the eviction. The ledger refused the transaction. | An evicted job is not restored. |
| A restore ran a failed job again, since one holder had not learned of the acknowledgement. | A holder that has deleted the earlier checkpoint proves it. |

Seed 4106927 no longer failed. In 4114331 and 4101087 the check was wrong: an earlier window takes a released footprint first, and an overrun may use ever shorter leases before one window.
The save-time check also missed several kinds of urgent evictor, such as an arriving move. Each new exemption has a planted violation beside it, except that for a move which begins in the same transaction.

**Wrong steps.** The first form let every renewal of a lease count as a save, so a lease pushed the next reservation back by its grace period twice a second. Shifting the provisional reservation
of a restarted overrun made two overruns displace each other. A fill kept cursors to windows that a start had just shifted, and panicked.

**Measured.** The simulated job has since stopped saving work that it had not responded for, so the check is stricter than in the table above. Of 20,000 contention seeds from 9,500,000, 20 failed at 0d8311fd, and 12 of those still fail at ac9d0187:

| Class | Seeds, less 9,500,000 |
| --- | --- |
| A job moves with less than its grace period of power left (`booking-shortens-grace-period`) | 4638, 6764, 16398, 19957 |
| A suspended job's move discards its work | 5800, 11718 |
| A lease gets no power for its signal | 17544, 19979 |
| An evacuation loses under 1 s, not diagnosed | 12216, 17721, 18060 |
| One restart too many, not diagnosed | 13525 |

A second transaction after `moveTask` now calls `MakeRoom` for the rest of the grace period. That closed `booking-shortens-grace-period`, and 4638, 6764, 11718 and 16398 pass.
The other eight are `contention-loses-save`. With it, 3 of 7,500 new contention seeds failed, which were not diagnosed, and none of 1,500 eviction seeds.

Goodput, on files that a41727b4 generated with seeds 7301 to 7303:

| Scenario | a41727b4 | ac0272f3 |
| --- | --- | --- |
| `wave` | 0.958, 0.962, 0.959 | 0.957, 0.960, 0.959 |
| `stampede` | 0.950, 0.961, 0.920 | 0.948, 0.962, 0.920 |

## Not done

[Later work](saves-in-one-place.md) replaced some of these rules.

- `stop-signal-needs-power` is what remains of `eviction-omits-save`: the cases in which no power exists for the signal. A job could borrow the quota of the window that evicts it,
  but that window can be pulled to another cell meanwhile, and the tenant would then exceed a hard limit.
- `preparation-exceeds-energy-quota` remains. Counting the preparation at admission would reject tasks that run today, and its staging time depends on the cell.
- Drains and maintenance still begin their moves without an eviction record. `Move.is_evacuation` and `Decision.awaits_consumers` replace the tests of a reason code.
  The last three that controlled something now test the fact itself: a trial counts any rejection of a declaration that misses its deadline, and nomination and updates ask whether admission is paused or a quota binds.
  `TestNoPlannerCodeBranchesOnAReason` allows a test of a reason only in a function that returns nothing but a cause or a message.
- The planner has about 26,200 lines without tests, and had 19,315 at a41727b4. That includes [pipelines, gaps, lending and devices](phases-evictions-and-leases.md#the-size-of-the-planner).
