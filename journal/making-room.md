# Cuts, large tasks and making room

**Problem.** In the wave, tasks of 900 W and more are 2.5% of the requests and 27% of the work. The first
planner finished little more than a quarter of that work. Once the fleet was saturated it drew 97 to 99% of its budget, so packing was not
the main loss. The losses were large jobs that a surprise cut stranded (1.3 to 2% of the budget), the idle end of
the run, and 0.7 extra decisions a task during ramps.

One mechanism serves a cut, a preemption and a rescue: add the overcommit to a draft of the cell, and let the
holders yield in order of harm (`cellPlan`). The workloads and the noise are those of [booking.md](booking.md).

## Each part's own gain

Goodput of `dd7da7e` with one part removed:

| Without | Wave 11 | Wave 12 | Drain | Other effect (wave 11) |
| --- | --- | --- | --- | --- |
| Nothing | 0.948 | 0.952 | 0.981 | |
| Making room on another cell for a stranded job | 0.923 | 0.924 | 0.979 | Unfinished work 3.6% of the budget, from 1.4% |
| Headroom for the rest of an unforecast ramp | 0.942 | 0.941 | 0.978 | 3.22 decisions a task, from 2.64 |
| Best fit while large tasks are live | 0.944 | 0.944 | 0.982 | Large tasks finish 40% of their work, from 46% |
| Postponing others for an urgent task | 0.951 | 0.947 | 0.949 | 2.17 decisions a task |
| Fitting again around holders that cannot yield | 0.945 | 0.952 | 0.979 | |
| Preferring cool tasks on hot cells | 0.950 | 0.949 | 0.980 | Gains 0.004 where all cuts are of heat |

Postponement is a real trade. It gains 0.03 where deadlines differ and nothing on the wave, where it costs half a
decision a task and uses up slack that a surprise would need: 99.0% of accepted tasks finish, against 99.8%. With
exact forecasts 99.9% finish and 99.5% of windows are kept. Extending it from tasks of 64 W to those of 32 W gained
another 0.002 for 0.26 decisions a task, and was not kept.

## Jobs that are expensive to move

With 20 MB on every job and a 100 Mb/s backplane, goodput fell to 0.907 (mean of two seeds). The first guess was
that large jobs lacked the slack to move, but giving them slack gained nothing. A list of the lost jobs showed that
many were rejected in the middle of their move: the room on the target began at once, so the profile had partly
passed when the state arrived. Starting it after the transfer gave 0.927. Only then did the slack help: 0.935.

## Failures

- **An eviction cycle.** Once interrupted tasks could revoke reservations, an experiment committed transactions at
  one instant until it held 96 GB; the stack showed one eviction after another. A task that has just been preempted
  now cannot evict for 500 ms, which bounds the evictions at any instant. The evaluator fails on a livelock.
- **Hysteresis that missed oscillation.** While a rise was delayed, the next fall did not lower the ledger's limit,
  so it did not renew the delay. A limit with a period of 2 s gave tasks up to nine decisions. Any observed fall now counts.
- **Keeping slack for postponed jobs** (10, 25 or 50% of their duration) was meant to help them survive cuts. It
  lost 0.004 to 0.006.
- **Keeping hot tasks from booking on hot cells** gained 0.007 where all cuts are of heat, and 0.001 elsewhere. It
  would stop booking altogether when every task has the same heat, and was not kept.
- **A longer look at ramps** (6 s) or a shorter one (2 s) was no better than 3 to 5 s.

## What remains

On seed 11 the bound exceeds the goodput by about 4.5% of the budget: 1.4% is work started and not finished, 1.4%
is the last 10 s, when no waiting task is short enough, and the rest is pieces too small for any task, heat, the
steps in which a ramp is forecast, and padding. Where every cut is of heat, goodput is 0.88 (greedy 0.81); the bound
there lets cool work run on any cell's power.
