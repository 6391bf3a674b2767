# Workloads and the goodput bound

Goodput is a ratio, so an easy workload or a loose bound moves it as much as the planner does. Both were
fixed before the planner was tuned.

## What "1.2 times the budget" means

A run is 150 s, and a task that ends after it earns nothing, so arrivals have to stop early. The load could be
measured over the arrivals or over the run. Over the arrivals, the total would be only 1.08 times the budget.
We took the whole run: the generator scales the median duration until the requests total 1.2 times the
integral of the customers' power (1.199 for seed 1). Every deadline is inside the run, because the scheduler
does not know when the run ends.

400 requests/s and that load fix the mean task at about 3,400 watt-seconds. A Pareto power from 30 W gives
132 W for 26 s. Smaller tasks would be closer to the customer's 60 jobs a cell, but would then last so much of
the run that its edges dominate. The `day` generator has the true proportions, in virtual time.

## The bound

| Candidate, wave with seed 1 | Megawatt-seconds |
| --- | --- |
| Everything requested | 181.5 |
| Pinned platforms, each on its own | 177.6 |
| Fleet heat | 170.2 |
| The smaller of the requests and the power budget | 151.3 |
| Fleet power, with each job's window and highest draw | 135.7 |

The simple candidate is 11.5% above the last. An empty fleet cannot fill at once when no job may draw more
than it asked for, and that alone would have put 0.94 out of any scheduler's reach.

The exact fluid optimum is a maximum flow, which needs every task in memory. Any cut bounds it, so we search only
cuts made of intervals on a grid, which needs a fixed table. It loses what a job's slack, counted once in each
interval, hides. On 60 random small instances, where all 4,096 cuts can be tried, the bounds total 1.00015
times the optimum and none is below it. That comparison is a test.

We guessed that the grid would matter, and chose 240. On the wave it hardly does: 24, 72, 240 and 960 intervals
give 135,743,616, 135,743,616, 135,743,400 and 135,742,763. A coarser grid was not tried on the day-long workload.

The bound knows nothing of thermal derating, so with orbits a perfect scheduler stays below 1.

## Importing the Alibaba trace

The first importer scaled run times to reach the load, and could not. With every job stretched over the rest of
the run, the 7,255 jobs that ever ran offer only 0.83 of 640 cells' budget, and nothing remains of their
distribution. Raising the watts would have made every job a large share of a cell. Each job now becomes four
tasks, which keeps the bursts of arrivals. Run times then have a median of 18.6 s and a 90th percentile of 106 s.
