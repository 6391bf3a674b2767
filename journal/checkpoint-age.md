# What checkpoint age the fleet can afford

**Problem.** The planner charged a job's periodic checkpoints as its dirty bytes divided by its interval.
At 20 MB that looked right. Nobody had tried it at 2 to 40 GB.

`BenchmarkCheckpointAge` runs the production planner for two days on 40 platforms of 16 cells at 10 Gb/s,
with transfers as a fluid. Durations are exponential with a mean of 4.6 h, from 200,000 tasks a day on
38,400 slots. Each checkpoint after the first sends 10% of the state.

With 60 jobs a cell the backplanes were 99% busy, and the median checkpoint was over four hours old. The
charge omitted the first copy, which is most of the traffic: 200,000 states of 21 GB a day, each crossing
three backplanes, is 146 GB/s. All the backplanes together carry 50 GB/s.

*Loss* is the mean run time, in minutes, that a job would lose with its cell. *Use* is of the backplanes.

| Policy | 60 jobs: loss | use | 30 jobs: loss | use | 10 jobs: loss | use |
| --- | --- | --- | --- | --- | --- | --- |
| Charge deltas only | 177 | 99% | 119 | 99% | 14 | 87% |
| The same, and each cell sends its smallest transfer first | 129 | 99% | 77 | 99% | 13 | 86% |
| Charge the first copy, which must fit in the job's share with its deltas | 135 | 49% | 92 | 48% | 33 | 47% |
| The same, smallest first | 136 | 49% | 92 | 48% | 33 | 47% |
| The first copy may take 2 shares, beside one for deltas | 116 | 58% | 73 | 58% | 22 | 55% |
| **4 shares (chosen)** | **109** | **62%** | **67** | **61%** | **21** | **57%** |
| 8 shares | 116 | 66% | 75 | 65% | 23 | 59% |

A job whose first copy does not fit gets no periodic checkpoint. That selects the jobs with the most run
time for each byte. Ordering the sends helps only a saturated link, so the agent does not do it.

The choice has a cost. At 10 jobs a cell the old rule lost 14 minutes against 21, because it used the
bandwidth that the share formula leaves free. It did so by granting intervals that it could not keep
once the load rose, and by leaving nothing for repairs and results.

The default interval stayed at a twentieth of the duration, at most 10 minutes: with 3 jobs a cell it
gives a median age of 5 minutes at 47% use, and beyond that the share decides, not the default.

The model takes the dirty share as fixed however long the interval is, as a job with a working set
behaves. A job that rewrites at a constant rate gains nothing from a longer interval until it rewrites
everything, so for such jobs these figures are too good. The synthetic driver first used the requested
interval for its rate while the planner charged the granted one; both now use the granted one.

## How far from the best possible

At 60 jobs a cell only 44% of the jobs had a checkpoint, which looked like a fault of the policy. A bound says
otherwise. Give a byte a price, let each job take the number of evenly spaced checkpoints that saves the most run
time net of that price, or none, and lower the price until the backplanes are full. With perfect knowledge and 100%
use, that covers 53% of the jobs and loses 72 minutes. At 10 jobs a cell and 57% use it loses 19 minutes, where the
policy lost 21. So the choice of jobs was nearly right, and the gain was in the unused bandwidth: equal shares of
2/(n + 8) settle at two thirds of the pool.

| Share of what is free | First copy, in shares | Pools | 60 jobs: covered | loss | use | 10 jobs: loss | use |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2/(n + 8) | 4 | 75% + 15% | 44% | 109 | 62% | 21 | 57% |
| 8/(n + 32) | 4 | 75% + 15% | 46% | 103 | 70% | 20 | 68% |
| **8/(n + 32) (chosen)** | **3** | **80% + 10%** | **48%** | **98** | **75%** | **18** | **72%** |
| 16/(n + 64) | 3 | 80% + 10% | 47% | 100 | 77% | 26 | 75% |

A job that gets no periodic checkpoint now has that listed as a change, also if it requested no interval.
