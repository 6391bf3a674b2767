# An urgent task was rejected behind jobs with a day of slack

**Found by** a developer's [sweep of random pipelines](sweeps-of-gaps.md#pipelines-of-random-shapes). On real processes, a task of 10 s that was due in 25 s was rejected while 27 jobs with a day of slack ran, and 63 more waited.

**Cause.** The plan counts the power of every running job as taken, so it had no start for the task. In a long backlog, such a task made no search for victims, since in a true overload nine of ten fail.
A job with 16 decisions was also exempt from any further postponement.

**Fix.** `preemption.LevelSlack` treats the power of jobs with [ample slack](../docs/planner.md#ample-slack) as free, for a start at once. A sum over a cell's reservations screens each attempt.
The task tries it when it arrives and at its retries, and a cell offers it after each exit. It reserves no window: those would take the near future from later, more urgent tasks, and revise one job many times in an instant.

**What counts as ample.** `T` is the time until the task should finish, and `B` the wait of the last standard task. The accuracy of estimates is that of a day on 16 cells, one run each, which varies by about 0.02.

| A job's least slack | Accurate estimates | Other effects, in the evaluator |
| --- | --- | --- |
| No fix | 0.66 | |
| 4 T, of any rank | Not run | `pipelines`: standard work fell from 0.93 to 0.91, and that of small tenants from 0.997 to 0.973 |
| 8 T, or 2 T for an urgent task | 0.58 to 0.59 | Postponed work delays every estimated start |
| 32 T | 0.68 | A task of an hour would still be rejected behind jobs with a day of slack |
| 4 T + B, at most 32 T | 0.60 | |
| **4 T + 8 B, at most 32 T** | 0.65 | See below |

Two wrong guesses: unlikely tasks first took the power by themselves, and six that had been told a start were rejected in their place. They now leave the order to the cell.
And a cell first offered it only to unlikely tasks, but the recent rate of starts gave the rest of an array a false estimate, so a round in five stayed unused.

**Cost.** Means of seeds 111000001 to 111000003, on 160 cells for the waves and `overload`, 64 for `day`, and 16 for 12 hours of `mission`. A change of policy moves a mean by about 0.004.

| Scenario | Goodput before | After | Accurate estimates before | After |
| --- | --- | --- | --- | --- |
| `wave` | 0.952 | 0.958 | 0.88 | 0.88 |
| `wave --pinned 0.7` | 0.919 | 0.925 | 0.77 | 0.77 |
| `wave --open-ended` | 0.812 | 0.812 | 0.89 | 0.86 |
| `stampede` | 0.947 | 0.946 | 0.53 | 0.56 |
| `overload` | 0.946 | 0.946 | 0.62 | 0.63 |
| `day` | 0.956 | 0.955 | 0.75 | 0.74 |
| `pipelines` | 0.904 | 0.911 | 0.43 | 0.34 |
| `sensors` | 0.989 | 0.988 | 0.19 | 0.19 |
| `mission` | 0.840 | 0.841 | 0.20 | 0.21 |

The planner's time for each task of `pipelines` rose from 167 to 307 µs, and that of `wave` did not rise (one run each, side by side).
In `pipelines` a task has 2.9 decisions instead of 2.7, and the most of one task rose from 14 to 94. A busy planner adds only a screened search for each retry of an urgent task.
The first version read every task of a cell at each visit, which raised the ticks of `BenchmarkFleet/wave` from 1.8 or 2.1% of a core to 3.6 or 4.0%. A visit now looks only at slowed jobs and at the index of a recent search, and they take 1.8%. The table is from before that change.

**Tests.** `TestUrgentTaskPostponesAJobWithSlackInALongBacklog`, and those of `slack_starts_test.go`. The jobs of `TestLargeTaskIsPlacedBeforeTheHorizonOpens` now have less slack, since its controls would otherwise start by this rule.

Save seed 5200757, one of three expected failures of `contention-loses-save`, takes another path now and passes. Nothing here fixes that issue, so the seed was removed, and not turned into a pass.
