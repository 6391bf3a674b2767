# The mission's goodput on 640 cells

**Problem.** Four hours of the mission, with times divided by 15 and links 100 times as fast, reached 0.72 to 0.74 on real processes, against a target of 0.80. Nobody had measured where the rest went.

**Method.** A temporary build of the evaluator wrote every decision with the function that committed it, and every cell's limit and draw each 1.6 s. The files are those of `scenario generate mission --duration 4h --time-divisor 15 --byte-divisor 200000`.
A run of 640 cells takes over half an hour on a busy host, so most options were tried on 24 cells. **One such run varies by about 0.005 with any change of the order of events.**

## The account

Shares of the power budget, seed 9101, in the evaluator. The bound is 0.975 of the budget, so a goodput of 0.80 needs 0.78 here.

| Where the budget goes | 640 cells, 55d6251e | 640 cells, after | 160 cells, after (*) | Can a planner regain it? |
| --- | --- | --- | --- | --- |
| Idle in the first gap of the 13 platforms with contacts | 0.098 | 0.098 | 0.099 | No. It begins before a backlog exists, and at least one then misses a contact. |
| Idle in the first 60 s elsewhere | 0.019 | 0.019 | 0.018 | No. Nothing waits for power yet. |
| Idle in later gaps | 0.035 | 0.011 | 0.010 | Yes, see the misses below |
| Idle in contact, from 60 to 840 s | 0.023 | 0.015 | 0.016 | Hardly. About 30 W a cell are spare, and a new job needs its declared power. |
| Idle in contact, in the last 120 s | 0.040 | 0.034 | 0.037 | Little. Arrivals have ended, and jobs of uncertain length must end before one deadline. |
| Single jobs that did not finish in time | 0.019 | 0.027 (**) | 0.015 | Partly |
| Stages of pipelines that did not finish | 0.026 | 0.012 | 0.013 | Partly |
| Other draw that does not count, such as repeated work and staging | 0.006 | 0.017 (**) | 0.005 | |
| Work that counts | 0.735 | 0.768 | 0.787 | |
| **Goodput** | **0.754** | **0.788** | **0.806** | |

(*) 40 platforms of 4 cells, before the last change of the next table; 55d6251e reaches 0.767 there, and the final build 0.809. Margins and padding are inside the idle rows.

(**) All gaps end at 920 s. The evaluator passes at most 1,200 reports with data a second, so on 640 cells its exits still commit 26 s late when the run ends, and jobs that have exited in time do not count.
That is probably most of the 0.02 by which these two rows exceed those of 160 cells. It also affects the first column. The model was left as it is.

So 0.12 of the budget is the start, which a day would dilute six times: a day of 24 cells at true scale reaches 0.840 (seed 11). The bound with contacts is 0.942 of the budget, so it allows for only a third of the first gap.

## The evaluator and real processes

| 55d6251e, seed 9101 | Evaluator | Real processes |
| --- | --- | --- |
| 24 cells, 300 tenants | 0.768 | 0.747 |
| 640 cells | 0.754 | 0.720, on a host that lost 7% to steal; 0.743 in an earlier run |

On 24 cells the meters show the difference. From 60 to 840 s, cells in contact draw 0.96 of their power limit, against 0.98. The simulator's radiators warm up, and lower the heat limit from 1,900 to 1,757 W in sunlight.
Neither the evaluator nor the bound has that model. Idle power is 0.016 of the budget higher in all, which is most of the 0.021. No planner regains it. The other 0.01 on 640 cells was not measured apart; the saturated leader is the likely cause.
Repeated work was 0.0004 of the budget there.

## What was changed

| Change | Its own gain | Measured on |
| --- | --- | --- |
| A task that has waited too long for its declaration is planned from its similar jobs | +0.008 (-0.001 to +0.020), for 0.25 more transactions a task | Removed from the final build; four files of 24 cells |
| A dependency avoids a gap that would keep its result from its consumers, allowing for one missed contact | +0.007 (0 to +0.017) | The same |
| A job that may outlast its plan keeps that time when it is postponed, and is urgent earlier | +0.001 (-0.004 to +0.010): **within the noise** | The same |
| A stage of a tenant without a profile waits on as a trial | +0.009 (+0.004 to +0.012) | Three files, in which most tenants are new |
| The prediction is made again at the start | +0.005 (-0.002 to +0.012) | Three files |
| [One target time for a stage](bug-stage-ignores-needed-by.md), and longer plans from few samples | +0.002 (-0.006 and +0.009), together with the third row; unfinished work fell by 0.01 | Two files |
| A fill with lent power looks further down a queue after each miss, and omits tasks with devices | +0.010 | 160 cells, once |
| Lent power is not held back for jobs that are suspended elsewhere | +0.006 | 160 cells, once |
| Before a gap, each row of the queues has its own misses | 0 on 160 cells. On 640, four platforms entered their gap with 10% to 35% more jobs, and the worst of them drew 0.95 in place of 0.89. | The first 350 s |

**The last three do not show on few cells.** Tasks that cannot use a gap stay at the head of their queue while the others leave: stages, tasks with devices, predicted overruns. On 640 cells nearly every fill before a gap ended after 32 misses on those.
Near the end, a few started jobs without power counted as urgent standard work, so every cell held its lent power from the batch backlog, and up to a fifth of the limit was spare.

| Fresh seeds, 24 cells | 21 | 22 | 23 |
| --- | --- | --- | --- |
| Goodput | 0.731 to 0.772 | 0.737 to 0.755 | 0.780 to 0.795 |
| Decisions a task | 5.8 to 3.5 | 5.4 to 3.4 | 5.2 to 3.6 |
| Transactions a task | 8.1 to 6.8 | 8.2 to 6.8 | 8.0 to 7.0 |
| Small tenants' standard work | 0.91 to 0.92 | 0.92 to 0.96 | 0.92 to 0.97 |

`wave` gives 0.959 against 0.958, and `pipelines` 0.899 as before (seed 11).

## Decisions

A third of them told a borrower that a later part of its lease had moved. It now gets a decision only if it loses power at once, or for a kind of change that its decision lacks.
A new lease that gains only later must save a fifth of the remaining time, which cut those transactions by 41% on 640 cells. A first stage gets `NeededBy` with its release, which saves 0.2 transactions a task.

On 640 cells, decisions fell from 3.9 to 3.4 a task, and the most of one task from 206 to 106. **Transactions rose from 7.04 to 7.16:** they are 7% fewer up to 560 s, but more tasks now run or wait on in the last third.
Reports and submissions are about 4.5 of them, and no policy removes those.

## What it costs

- Fewer rejected tasks were warned at once (0.64 to 0.58 on 640 cells), and fewer warnings are right (0.54 to 0.41). The estimate does not foresee a shorter plan.
- On seed 3, kept windows fell from 0.980 to 0.944, and on seed 21 they rose from 0.960 to 0.999. The revoked ones that were traced lay on cells with GPUs.
- On seed 22, 0.57 of the critical work finished, against 0.66. Over half of it is one tenant's, far beyond its critical share.
- In the evaluator, 0.952 of the accepted tasks finish on 640 cells, against 0.977, probably for the late reports above. On 160 cells it is 0.983, against 0.978.

The worst small tenant of 640 cells finishes 0.10 of its standard work, against none. Such a tenant has about 25 tasks, and one to three pipelines are nearly all of its work.

## What failed

| Idea | Result, on two or three files of 24 cells |
| --- | --- |
| Safer plans, margins and the gap rule alone | Unfinished work fell from 0.056 to 0.022, and the end became idle by half of that. The later plan of waiting tasks fills it. |
| That plan as short as the median, behind all other work | +0.002, for 0.6 more transactions, and 0.965 of the accepted tasks finish |
| That plan also from a tenant's other jobs | 0 |
| Ranking by the predicted latest start | +0.002, and a prediction would cost tasks their turn |
| A gap expects 90% or 150% of the predicted time, not 125% | -0.014; -0.006 |
| A predicted overrun is dispatched if it has twice its time | 0, on 160 cells |
| No postponement for tasks that would expire in a gap | +0.005 at first, and 0 after the other changes |
| Six times the misses in every fill | -0.004. **Wrong guess** that misses did not matter: 24 cells have too short a queue. |
| A new reservation may not displace a borrower | -0.008 |
| A longer horizon for the surplus; admitting more pipelines; a wider margin of their latest start | Within 0.002 |
| Never replacing a lease for a later gain | 0, and 0.11 fewer transactions. Not taken: on a quiet cell, an obsolete suspension would last until the next visit, up to 10 s. |

## What stands in the way of 0.80

On real processes these four hours lose 0.12 of the budget to their start, 0.035 to their end and 0.016 to heat. That leaves about 0.85 of the bound.
Unfinished work takes 0.03 of that and spare pieces 0.025, so the best to expect is about 0.79 with a leader that keeps up. The unfinished work is now spread evenly: of the jobs that start with 1 to 2 times their predicted time left, 6% fail.
