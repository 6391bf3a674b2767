# Known issues of finite bandwidth, time and foresight

**Found by** earlier measurements, whose entries are linked below. The manual stated them as conditions, but none had an expected failure.

## A large job has no copy outside its platform

`large-job-lacks-remote-copy`. A fix for all jobs is impossible: one copy of every state takes 98% of the backplanes, and a copy to another platform crosses two.
A better split [was tried](recovery-points.md#filling-the-link). It lowered the minutes at risk with a platform from 242 to 194, and the next step, to 163, raised those with a cell from 34.5 to 36.9.
Release 0.1.0 had about 122 for both, so the loss with a platform is still worse than it was. [Warnings on real processes](leads-moves.md#a-warning-saves-almost-no-job) were measured again.

**Test.** `planner.TestLargeJobIsCopiedToAnotherPlatformEveryHour`. Its job of 50 GB and four hours plans no such copy.

## A cut revokes a reserved window

`cut-revokes-window`. No fix is possible: P2 forbids a reservation above a limit, and a limit can fall without a forecast.

A window that is lost for another cause would be a bug. So the evaluator was instrumented to print the reason of each revoked window, and the delay of each start. Each row is one run on 8 platforms with seed 401.

| Scenario | Windows that started in time | Started late | Revoked by a lower limit | By a preemption | Otherwise |
| --- | --- | --- | --- | --- | --- |
| `wave` | 679 | 0 | 9 | 5 | 0 |
| `wave --flat` | 881 | 0 | 0 | 1 | 0 |
| The same with one priority | 1,256 | 0 | 0 | 0 | 0 |
| `stampede --flat` | 490 | 0 | 0 | 0 | 0 |
| The same with one priority | 814 | 0 | 0 | 0 | 0 |

That is the planner in virtual time. The next table classifies every reserved window in the histories of real processes: 160 cells and three servers for 150 s, on three shared cores. It omits two windows that had neither a start nor a later decision; the one examined was cancelled.

| Scenario, seed | Windows that started in time | Revoked by a lower limit | By a preemption | Otherwise |
| --- | --- | --- | --- | --- |
| `wave`, 501 | 822 | 5 | 0 | 0 |
| `wave --flat`, 502 | 1,176 | 0 | 0 | 0 |
| `overload`, 503 | 184 | 8 | 0 | 0 |
| `wave --flat --arrays 0.3 --pinned 0.5 --kill-leader-at 75s`, 504 | 1,417 | 0 | 10 | 0 |

In the last run, beside two compilations, one commit took 2.6 s, so a rejection arrived 0.1 s [after its deadline](#starved-servers-miss-deadlines). The runs with [64,000 cells](full-load.md) were not repeated.

An estimate cannot be exact, since it depends on later arrivals. Attempts at better ones [cost goodput](honest-windows.md). The worst small tenant's share of finished work is no promise, and was not reached.

**Test.** `planner.TestReservedWindowSurvivesAnUnforecastCut`.

## An overrun delays a reserved window

`overrun-delays-window`. The jobs of those scenarios end on time. If a job instead overruns in the memory of a window, the window is lost without a cut or a preemption: its task is planned again after 2 s.
Only a window [without the slack for that](bug-overrun-takes-memory-of-booking.md) evicts the job. An attempt let every window do so.

A program of 9 s declared 5 s, and the next window needed its memory. Each figure is from one run of real processes.

| Another cell | Today | With the attempt |
| --- | --- | --- |
| None | The task starts 2.0 s late, and the job is evicted | It starts 0.9 s late, and the job is evicted |
| Becomes free 1.5 s later | The task starts there 2.0 s late, and the job finishes | It starts 0.9 s late; the job is evicted, and repeats all its work |

It was not kept. Both cannot have the memory, and it trades any amount of unsaved work for about a second of a task that has slack.

**Test.** `planner.TestReservedWindowStartsInTimeDespiteAnOverrunInItsMemory`.

## Starved servers miss deadlines

`starved-servers-miss-deadlines`. No complete fix is possible. A decision or a lower reservation is a commit, which needs CPU time and a sync on a majority, and either can take longer than any margin.
The [collapse under starvation](starvation.md) was fixed, and [forwarded calls are paced](leads-consensus.md).

**Test.** `simulation.TestDeferralIsDecidedBeforeItsDeadlineOnSlowDisks`. `TestDeferralIsDecidedBeforeItsDeadline` is the same run on fast disks, and passes.

## A large backlog delays the end of an outage

`large-backlog-delays-catch-up`. Each overdue task needs a revision of its own, so the time grows with their number. The planner alone took 4.4 µs for each, in one run on a loaded host.
No bound is possible for every size. One record could reject many, but a watcher must still get each task's revision, and a limit on a shard's live tasks would only refuse the work.

Limits and deadlines [hold after a restart](unexplained-findings.md) with a million tasks that are not overdue.

**Test.** `planner.TestLargeBacklogIsRejectedWithinFiveSecondsOfAnOutage`, which extrapolates from 5,000 tasks.

## Audit records never expire

`audit-records-never-expire`. The records of join tokens [now expire](bug-join-token-records-stay.md). For the rest, no fix keeps the promises: the audit log names every change by an operator or approver, and usage totals outlast their tasks.
An expiry would delete both. The totals are one row for each tenant.

The leader's growth of 85 MB a minute after a stall is [in another entry](unexplained-findings.md#a-leaders-memory-after-a-burst).

**Test.** `store.TestAuditRecordsExpire`.
