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

That is the planner in virtual time. The 1% to 2% of [real processes at full load](full-load.md) were not classified.

An estimate cannot be exact, since it depends on later arrivals. Attempts at better ones [cost goodput](honest-windows.md). The worst small tenant's share of finished work is no promise, and was not reached.

**Test.** `planner.TestReservedWindowSurvivesAnUnforecastCut`.

## Starved servers miss deadlines

`starved-servers-miss-deadlines`. No complete fix is possible. A decision or a lower reservation is a commit, which needs CPU time and a sync on a majority, and either can take longer than any margin.
The [collapse under starvation](starvation.md) was fixed, and [forwarded calls are paced](leads-consensus.md).

**Test.** `simulation.TestDeferralIsDecidedBeforeItsDeadlineOnSlowDisks`. `TestDeferralIsDecidedBeforeItsDeadline` is the same run on fast disks, and passes.

## A large backlog delays the end of an outage

`large-backlog-delays-catch-up`. Each overdue task needs a revision of its own, so the time grows with their number. The planner alone took 4.4 µs for each, in one run on a loaded host.
A fix was not reached. It needs a limit on a shard's live tasks, or one record that rejects many.

A restart with a million tasks [became faster](recovery-time.md), and [searches no longer delay rejections](tails.md#restarts-with-a-million-tasks). Whether limits and deadlines then hold is unknown: the [one later run](leads-consensus.md) was inconclusive.
The two late publications and the ledger time that was 1.5 s ahead were never explained. The successes without an exit event and the spurious fences did not repeat with 3,200 sessions; 64,000 were not tried again.

**Test.** `planner.TestLargeBacklogIsRejectedWithinFiveSecondsOfAnOutage`, which extrapolates from 5,000 tasks.

## Audit records never expire

`audit-records-never-expire`. A fix was not reached. Deleting them needs a retention that the operator chooses, and every replica must apply it alike. Usage totals and the records of join tokens stay too.

The leader's growth of 85 MB a minute after a stall was [attributed to huge pages](shard-loop.md), which the server now limits. It [did not repeat](leads-consensus.md).

**Test.** `store.TestAuditRecordsExpire`.
