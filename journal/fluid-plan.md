# A fluid plan decides which tasks run

## Problem

In 0.1.0 every request searched for itself, and knew nothing of what else waited. In the wave that took 330 to 500 µs a task, of which committing
transactions was 8%. A third went to plans of preemption and a quarter to filling cells, mostly for tasks that could not all run. Standard work finished 0.72 and
batch work 0.67, 18% of the estimated windows were accurate, and no rejection had a warning.

## The two designs

| Design | Commit |
| --- | --- |
| The search, tuned ([tuned-search.md](tuned-search.md)) | "Tune the search: budget displacement, and pace failed fits" |
| A fluid plan selects, and only selected tasks search | "Select waiting tasks with a fluid plan of each pool" |

These are single runs of `umbra scenario evaluate` with seed 1, which was also used for tuning. The machine was busy, so times are good to about a third.
Each cell has 0.1.0's search, the tuned search and the plan. [The page of 0.2.0](measurements-0.2.0.md) has fresh seeds.

| Scenario | Goodput | µs a task | Standard work | The plan's accurate estimates | Its warned rejections, correct warnings | Small tenants: 0.1.0, the plan |
| --- | --- | --- | --- | --- | --- | --- |
| `wave` | 0.952, 0.945, 0.945 | 495, 269, 144 | 0.72, 0.72, 0.91 | 0.61 | 0.88, 0.87 | 0.78, 0.92 |
| `stampede` | 0.911, 0.940, 0.940 | 1,008, 251, 323 | 0.59, 0.60, 0.67 | 0.38 | 0.86, 0.90 | 0.66, 0.69 |
| `overload` | 0.937, 0.936, 0.936 | 1,351, 302, 147 | 0.81, 0.79, 0.94 | 0.15 | 0.72, 0.36 | 0.93, 0.96 |
| `wave --flat` | 0.972, 0.966, 0.964 | 443, 211, 106 | 0.74, 0.75, 0.97 | 0.61 | 0.84, 0.89 | 0.81, 0.97 |
| `wave --heat-cuts 0.75` | 0.870, 0.864, 0.861 | 534, 358, 173 | 0.66, 0.66, 0.83 | 0.51 | 0.85, 0.90 | 0.72, 0.87 |
| `wave --pinned 0.7` | 0.897, 0.886, 0.883 | 390, 225, 167 | 0.67, 0.66, 0.73 | 0.44 | 0.81, 0.83 | 0.69, 0.73 |
| `wave --oscillating 0.5` | 0.910, 0.904, 0.906 | 547, 410, 183 | 0.68, 0.69, 0.85 | 0.64 | 0.88, 0.86 | 0.72, 0.86 |
| `wave --open-ended` | 0.822, 0.818, 0.828 | 138, 215, 80 | 0.58, 0.57, 0.61 | 0.65 | 0.43, 0.41 | 0.99, 0.99 |

The plan has the tuned search's goodput at about half its cost, and gives priorities and warnings too. Both lose up to 0.014 against 0.1.0.

## The model

Tasks take power as it becomes free, and return it after their mean duration D. If u(t) has become free by t, the power started by then is u(t) plus the
integral of u over D. A task starts when that reaches the power ahead of it. This is exact for exponential durations, and a test compares it with list scheduling.
The power that is free at present is left out, since a task that waits could not use it. So the past cancels, and the supply is a tree of future changes.

Only selected tasks count against later ones. Otherwise the queue would include work that will expire, and every estimate would be too late.

## Each part's own gain

Means of four waves of 160 cells with a simplified agent, with one part removed. Differences of goodput under 0.003 are noise.

| Without | Goodput | Standard work | Accurate estimates | Kept |
| --- | --- | --- | --- | --- |
| Nothing | 0.945 | 0.891 | 0.51 | |
| Holding free load for standard tasks | 0.950 | 0.720 | 0.34 | Yes |
| Urgent batch work overtakes | 0.946 | 0.900 | 0.50 | Yes: it raised an overload from 0.927 to 0.940 |
| Unselected standard tasks search while few wait | 0.937 | 0.874 | 0.54 | Yes |
| Short waits from the recent rate of starts | 0.947 | 0.889 | 0.16 | Yes |
| Overdue waiters leave the plan | 0.946 | 0.892 | 0.40 | Yes |
| Best fit while large tasks are live | 0.932 | 0.876 | 0.49 | Yes |
| Relocation | 0.936 | 0.871 | 0.54 | Yes, now from three times the power instead of six |
| The longer lead of large tasks | 0.940 | 0.886 | 0.51 | Yes |
| Fitting again around jobs that cannot yield | 0.945 | 0.888 | 0.50 | Yes: large standard work falls from 0.71 to 0.66 |
| Frequent retries of an interrupted large task | 0.944 | 0.889 | 0.51 | Yes: unfinished work rises by a sixth, though that is near the noise |
| A longer look at ramps for large tasks | 0.948 | 0.890 | 0.50 | Deleted |
| Queues by heat class, on heat cuts and pinned tasks | Unchanged | Unchanged | | Deleted |

Late windows and the shorter lead of batch tasks went with the old search. So 7% of first deferrals have a reservation, where 38% had one.
The allowance for a move, the margin in a long backlog, the short look at ramps and the rule on mismatched cells also changed nothing here. They stay,
because they were made for large states, real delays, short jobs or larger fleets, which these runs lack.

Two later changes: counting arrivals a fifth higher raised standard work from 0.893 to 0.906 and warned rejections from 0.81 to 0.89 on 640 cells, for 0.002 of goodput.
Holding nothing while most standard work can wait raised a short overload from 0.886 to 0.909.

## What failed

- **Strict order alone** gave standard work 0.84. Batch tasks took every piece too small for a waiting standard task, so no larger piece formed. Only holding load changed that.
- **Holding only against unselected batch tasks** changed nothing: the small ones that take the pieces are selected, precisely because they do.
- **The supply alone** stated 3 to 8 s for waits of 0.1 to 1 s. It nets exits against jobs that resume on other cells, and a small task uses the gaps between.
- **One batch task at a time for every tenant**, against starvation, cost standard work 0.016. A tenant's requests now count toward dominance instead, which handles floods.
- **Letting standard tasks drop young batch jobs** gained 0.002 to 0.009 of standard work, and nothing once load was held.
- **Counting a class's own arrivals** raised warned rejections from 0.71 to 0.81, but only 23% of the warnings were then right.

## More postponement: goodput for planner time

We tried to regain the lost goodput at no cost in planner time, and did not. Of about twenty constants and rules, only more postponement by urgent tasks gained clearly.
Two designs were tuned on seeds 1 to 3, and the planner has the first, since goodput matters more than planner time. The tuning before it is at d5624c1:

- **More probes** sets `preemptionProbeCount` to 16, `preemptingSizeClasses` to 4 and `reservationLeadPercent` to 5. On the tuning seeds the size classes gained 0.002, and all three 0.007.
- **Sorted probes** has the last two of those, but keeps 8 probes. It tries the sampled cells with the most free energy before the deadline first, and after two
  cells skips those with under half of the task's work free. In a long backlog, the search for an advance reservation tries 8 cells instead of 32.

Each cell has the tuning before, more probes and sorted probes, on 640 cells except for `overload`. The first row is the mean of seeds 101 to 104, and the others are single runs of seed 101.
The machine was busy, so the cost is the planner's CPU time over that of the rest of the evaluator's loop, from `--cpu-profile`. It varies by about a tenth between runs.

| Scenario | Goodput | Standard work | Cost |
| --- | --- | --- | --- |
| `wave` | 0.947, 0.953, 0.949 | 0.902, 0.908, 0.906 | 1.62, 1.85, 1.76 |
| `wave --flat` | 0.964, 0.967, 0.969 | 0.96, 0.97, 0.97 | 1.6, 1.7, 1.7 |
| `stampede` | 0.925, 0.934, 0.930 | 0.72, 0.74, 0.74 | 1.3, 1.8, 1.7 |
| `overload` | 0.937, 0.938, 0.937 | 0.90, 0.90, 0.90 | 3.0, 3.1, 3.0 |
| `wave --heat-cuts 0.75` | 0.881, 0.886, 0.887 | 0.85, 0.86, 0.86 | 1.8, 1.9, 2.1 |
| `wave --pinned 0.7` | 0.884, 0.888, 0.885 | 0.73, 0.74, 0.73 | 2.0, 3.1, 2.4 |
| `wave --oscillating 0.5` | 0.911, 0.916, 0.916 | 0.85, 0.86, 0.86 | 1.9, 2.3, 2.2 |
| `wave --open-ended` | 0.825, 0.822, 0.829 | 0.61, 0.61, 0.61 | 1.2, 1.1, 1.1 |

More probes regain the wave's goodput for a seventh more planner time, and for half more with pinned tasks. Sorted probes gained 0.005 at no cost
on the tuning seeds, but only 0.002 on fresh ones, where they also cost more.

These changed goodput by no more than the noise of 0.003, on three waves of 160 cells: letting batch tasks postpone or relocate jobs while many standard tasks wait,
filling by energy or by power alone, longer leads, holding less load, another urgency margin, and a smaller margin in a long backlog.

## What remains

**Goodput** is lost mostly after the arrivals end; [goodput-losses.md](goodput-losses.md) continues from here, and [honest-windows.md](honest-windows.md) does for the estimates.

**Cost.** A task of the wave takes 3.3 transactions. Committing them alone took 30 to 36 µs on this machine, so 40 µs leaves nothing for planning. On 160 cells in a quiet
minute the whole planner took 60 to 65 µs, where 0.1.0's took about 290.

**Small tenants.** The tables above have a least share of a tenth of the fleet, so in `stampede` a small tenant competed equally with the many that were under a tenth.
It is now a hundredth, which used to cost goodput and no longer does, since an excess task loses no started work. Small tenants then finish
0.93 of their standard work in `stampede` and in `wave`, and goodput is 0.937 and 0.946. It costs `stampede` warned rejections (0.73) and accurate estimates (0.26),
and `overload` standard work (0.90). [The worst single tenant](goodput-losses.md#the-worst-small-tenant) still loses most of its work.

## Timers

Each waiter was in three B-trees. It is now in linked lists with an index of their distinct keys, so a removal seldom touches a tree. Rejecting 500,000
expired waiters (`go test ./internal/planner -run '^$' -bench RejectExpired`, three alternating runs) took 5.9 to 7.1 s before. It took 3.5 to 4.0 s with the lists and
without a suggested deadline for late rejections, and 2.6 to 3.3 s once the records were prefetched.
On real processes on a machine with a load average of about 80, one run decided the last task 4.3 s after the quorum returned. That has no run of the old code beside it.
