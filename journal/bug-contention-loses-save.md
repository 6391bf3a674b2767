# Jobs lost saves on overloaded cells

**Found by** the sweeps of [the rule on save time](saves-in-one-place.md), and by a tester's load of contending programs on real processes. It is narrower now, and **still open**.

## Causes

About 45 failing seeds and five real losses were traced. They had no common cause.

| Cause | Fix | Test |
| --- | --- | --- |
| A window that forbids suspension started 100 ms before a job with a stop signal outlasted its profile. Nothing could then give that job power. This was the largest class. | A due window is postponed for the job's grace period. The exit starts it at once. A job that asks for more time saves first. | `TestUninterruptibleWindowAwaitsTheExitOfAJobWithAStopSignal`, `TestJobThatOutlastsItsProfileSavesBeforeAnUninterruptibleWindow` |
| A window started during a save that had not had its time, and a grace period never outlasted a scheduled eviction. | The same rule, and `ReserveGracePeriod` also reserves the footprint. | `TestRestartedOverrunGetsItsGracePeriodBeforeAWindow`, Save 101004348 |
| A task with under 2 s of slack gave a save no time at all. On real processes, one evicted a job of 25 s 8 ms into a save that takes about 40 ms. | It gives half of its slack, from 250 ms on. | `TestWindowWithLittleSlackGivesASaveAPartOfIt` |
| A window that was waiting for another job advanced the eviction of a lease, to no purpose. This was seen on real processes. | Such a window advances no eviction. | `TestBlockedWindowDoesNotAdvanceTheEvictionOfALease` |
| A save without a target ran out of power, and handed off the previous checkpoint. | It is aborted, and the job stays. | `TestSaveWithoutATargetOrPowerDiscardsNoWork` |
| Windows could only move later. | A last attempt also moves them earlier. | `TestWindowsChangeTheirOrderForASave` |
| A plan sped up a third job into the power of a saving lease. | The repair may revise the transaction's own instances. | Save 101011569 |
| A task with slack that postponed others could end a lease at once. | It waits, like one that postpones none. | Save 112009634 |
| The evicting task waited for a quota, and so kept its victim from the quota for the signal. | A grace period needs only free quota. That replaced a second wait for the same purpose. | Contention 112005082 |
| An overrun restarted for ever shorter leases before one window. | A program restarts only with 2.5 s for its next save. | Save 101012618 |

Three changes were undone:

- A task that would evict a lease at once was committed as a due window, so that the repair could shift it and the windows behind it. 301 stops lost work instead of 304, and borrowers got malformed records.
- A critical task waited for the save of every job whose quota it took. That delays it for a suspension, which seldom loses anything, and contradicts `TestCriticalTaskDoesNotWaitForAJobWhoseQuotaItTakes`.
- A due window could be postponed by any time. A window without slack then moved by a few milliseconds in each tick (Save 112021568).

## What remains

| Class | Seeds of the Save workload |
| --- | --- |
| The evictor has slack, but no later start: a drain for maintenance begins, or another window follows at once. This is the largest class. | 112001827, 112020657, 112104928, 112106213 |
| A job was suspended for a quota, and other tasks hold that when it is evicted. | 112002995, 112011151, 112064162 |
| Its own deadline or time limit ends the job, and an update then extends that. | 101003884, 112004199, 112064961 |
| A suspended lease cannot get the power for its signal before a window. | 112105381, 112105845 |
| Another running job has no slack either. | Contention 112001402 |

Left to try: a task that fits only before a save would end could start that save without a window, and try again at the handoff.

## The rule is stricter

The losses of 4,000 Save and 4,000 Contention seeds were counted by their excuse.

| Excuse | Losses that needed it | Now |
| --- | --- | --- |
| A fault or a cut, until 10 s after its repair | None later than 3 s. Over nine in ten are the instances that a restore fences. | 3 s |
| A fault of a cell that receives the state | None | Removed |
| A transfer of leadership, for up to 20 s | One, in its first seconds | 3 s |
| An urgent task that has a lease or has exited, and is not the evictor | None | Removed |
| An urgent higher rank | About 700 in the Save seeds, nine in ten with under 2 s of slack beyond the grace period | Kept |
| The job's own deadline | 27 | Kept |

## Measured

The aim of 20,000 clean seeds of each workload **was missed**. The rule fails about as often as before, but it is stricter, and other changes of the planner came between the sweeps.

| Code | Workload | Seeds | Failed |
| --- | --- | --- | --- |
| Before | Save, from 112000000 | 10,000 | 13 |
| Before | Contention, from 112000000 | 6,000 | 3 |
| After, with the stricter rule | Save, from 112060000 | 6,000 | 3 |
| The same | Contention, from 112060000 | 4,000 | 2, of which one breaks the rule on rank and did so before |
| 4cbbbb8e | Save, from 112100000 | 10,000 | 17: 14 lost work, two broke the rule on rank, and one [looped](bug-advanced-window-loops.md) |
| The same | Contention, from 112100000 | 10,000 | 1, which lost no work: `renewed window` in 112104643 |
| The same | Eviction, from 112100000 | 10,000 | 0 |
| 62171e6a | Contention, from 112110000 | 10,000 | 3. Save time: 112112141, 112114136. Restarts: 112113220 |

Most losses have an excuse, and those fell more. These are the same 1,500 Save seeds from 112200000, directly before and after 6d4e65a2:

| | Before | After |
| --- | --- | --- |
| Stops that the rule checks | 5,275 of 6,557 | 5,541 of 6,522 |
| Those that lose work to an urgent task or to their deadline | 559 | 341 |
| Tasks that succeed | 28,627 | 28,662 |

Goodput in the evaluator is the same on three waves and a mission, whose jobs are synthetic.
On real processes, programs lost work 5 times in 8 runs of 120 s before, and 3 times in 4 runs of 100 s after. Each of those three was evicted by a task whose slack was less than the save time, as the manual allows.
