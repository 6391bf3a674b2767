# When a waiting task gets its reservation

**Problem.** The first planner (`c93a7ca`) booked the earliest future reservation for every task that could not
start. Its goodput on the wave was 0.907 against a target of 0.94. On a workload with distant deadlines it was
0.855, barely above the greedy baseline's 0.843.

The evaluator showed why. Early requests with distant deadlines took the near future, so later urgent ones were
rejected, and the backlog ran out while budget remained. The bound does the opposite: it keeps whatever can wait.

## Workloads

All figures are goodput in virtual time, one deterministic run each. Any change of policy reshuffles a run, which
moves it by about 0.003 on 640 cells and 0.005 on 160. Smaller differences mean nothing.

- **Wave**: `umbra scenario generate wave --seed N`. Seeds 1 to 6 were used for tuning, 11 and 12 for the ablations
  and some late tuning, and 21 and 22 only for the final figures.
- **Drain**: a throwaway generator, written so that the policy would not fit one generator. It has 160 cells, 300 s
  of arrivals at 1.5 times the budget, log-normal power with a median of 22 W, and deadlines that are not clipped to
  the end of the run.

## Options

Each row changes only the booking rule of `dd7da7e`.

| Rule | Wave 11 | Wave 12 | Drain | Windows kept (wave 11) | Decisions a task (wave 11) |
| --- | --- | --- | --- | --- | --- |
| Book at once (batch tasks excepted) | 0.945 | 0.947 | 0.949 | 0.887 | 3.45 |
| Never book in a long backlog; start only into free load | 0.946 | 0.945 | 0.897 | 0.998 | 1.89 |
| **Book at a lead before the expiry** | 0.948 | 0.952 | 0.981 | 0.965 | 2.64 |

The wave hardly separates them, because its deadlines end with the run. Tuned on the wave alone, the pure waitlist
looked best for a while (0.955 against 0.949 on seed 2). On the drain workload it finished 54% of the largest tasks'
work and 75% of the next size's, against 73% and 100%: free load comes in small pieces, and only a reservation makes
a cell drain. That comparison also lacks postponement ([making-room.md](making-room.md)), which the same lead triggers.

## What else was tried

| Change | Result | Kept |
| --- | --- | --- |
| Book at a fraction of the original slack, not of the duration | Never separated from noise; it ranks a task by its history instead of its urgency | No |
| A lead of 15%, 25% or 40% of the duration | Mean of five workloads 0.956, 0.956, 0.954 | 20% |
| The same lead for large tasks as for small | 0.949 against 0.951; their finished share fell from 0.61 to 0.57 | Four times as long |
| Book at once while fewer tasks wait than there are cells | Costs 0.001. A lightly loaded fleet gives every deferral a real window | Yes |
| Rank batch tasks later by their whole duration | Costs 0.007 to 0.010 | A tenth, with a shorter lead |
| No difference between batch and standard | Gains 0.001, but both finish 70% of their work, so the priority would mean nothing. With it: 64% and 73% | No |
| Fill by slack for each watt, not by slack | Gains 0.001 to 0.002 now; before small tasks could book, from -0.007 to +0.014 on five workloads | Yes |
| Fill the largest task first | Loses 0.014 on one workload and gains 0.002 on another | No |

**The price.** In the wave only a tenth of first deferrals have a reserved window; the others get an estimate, and
a reservation later. The starting design expected most to have one.

**Late windows.** A first decision now reserves the window at which the task would have booked, if a sampled cell has it
free. That leaves the near future to urgent tasks, and free load still pulls the task forward. Mean of eight workloads of 160 cells:

| Cells that take late windows | First deferrals reserved | Goodput | Windows kept | Large tasks finished |
| --- | --- | --- | --- | --- |
| None | 0.10 | 0.941 | 0.989 | 0.57 |
| **Every second one** | 0.40 | 0.942 | 0.981 | 0.56 |
| All | 0.61 | 0.940 | 0.974 | 0.53 |
| All, up to 65% of their limit | 0.44 | 0.938 | 0.983 | 0.53 |

With three cells in four, two waves kept only 94 and 95% of their windows. In a wave 28% of the requested work cannot run at all, so not every deferral can have a window.

**Earlier rejections.** Before its latest feasible start, a rejection is certain only if the task exceeds a cell or a quota. A cancellation,
an early exit or a wrong forecast can make room for any other. The one certain case that was missed is a started synthetic job that has fallen
too far behind; it held its power until its deadline, and is now rejected at once.

## An opening window

With 50,000 waiting tasks and a forecast opening, booking all of them gave 0.928 and the waitlist gives 0.971, the
same as when the opening is a surprise. No retry storm follows, because the cells pull from the queues: one visit
of a cell starts as many tasks as fit.

## Result

| Workload | Baseline | Greedy | Now, virtual time | Now, 640 agent processes |
| --- | --- | --- | --- | --- |
| Wave, seed 1 | 0.908 (0.907 on a cluster) | 0.868 | 0.949 | |
| Wave, seed 21 | | 0.859 | 0.956 | 0.955 |
| Wave, seed 22, without state | | 0.869 | 0.949 | |
| Backlog of 50,000 | 0.966 | 0.961 | 0.971 | 0.971 (seed 23) |
| A day of 200,000 tasks on Iridium orbits | 0.926 | 0.899 | 0.969 | |
| The Alibaba trace | 0.941 | 0.599 | 0.975 | |
| Wave at 0.8 of the budget, 160 cells | 0.901 | 0.939 | 0.948 | |

Each figure is one run; the cluster runs are of `7b8c11f` on an idle 32-core AMD EPYC guest. The evaluator has
agreed with a cluster within 0.004 each time that the two were compared. The last row does not halve the greedy
baseline's loss: what goes unplaced there is almost all tasks of 900 W and more, which the baseline fits by moving
every other job for free.

Later changes are in [margins.md](margins.md), [relocation.md](relocation.md) and [fairness.md](fairness.md).

## The rejection margin

The margin was first 2 s, twice the failover target. On a 32-core host with a load average of about 400, two
fault runs each left one deferral standing past its deadline, by 56 and 124 ms; their longest gaps in answers were
7.6 and 2.7 s. It is now 3 s, which changed the mean goodput of four workloads from 0.9564 to 0.9560. The figures
above are from before that change.

No margin covers every stall. A 640-process wave on that shared host went through three elections without
any injected fault, took up to 15 s to commit a publication, and left 29 deferrals overdue, some by 4.7 s.
The same file on an idle host had no violation.
