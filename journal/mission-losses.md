# Where the mission's goodput goes

`scenario generate mission` was fixed before anything was tuned on it, with one exception. Runs that could not finish by the end were omitted, which left 0.93 of the budget offered and no overload. The
arrivals are now calibrated to 1.2.

The figures are from the evaluator: a day at true sizes on 6 platforms of 2 cells, with 60 tenants and 30 jobs a cell, on the seeds 31 and 32. The full fleet would take the evaluator hours. The bound is 0.99 of the budget, and ignores contacts and dependencies, so
these figures understate the share of what is possible.

| Difficulties, each on top of the last | Seed 31 | Seed 32 |
| --- | --- | --- |
| None | 0.995 | 0.995 |
| False run times and power, cuts and failing cells | 0.945 | 0.949 |
| Pipelines | 0.878 | 0.845 |
| State, scenes and results | 0.873 | 0.839 |
| Links: the whole mission | 0.751 | 0.713 |

Those runs still shortened feasible declarations, which [was withdrawn](usage-profiles.md). At c154d4cd, without that and with everyone's later changes, the whole mission reaches 0.754 and 0.727. With times divided by 200, 6 cells reached 0.51 on real processes on a host with a load of 80, and 0.60 in the evaluator. Every promise held.

## The losses

- **Contacts, 0.12.** In a run of 16 hours, the platforms in continuous contact drew 0.96 of their budget, over a relay too, and the one with contacts 0.49 to 0.54. It starts each gap full, and then drains: its jobs need a third of the time that they hold,
  and no stage starts out of contact after a dependency that ended there.
- **Pipelines, 0.07 to 0.10.** Between 2% and 5% of the finished work belongs to pipelines that do not finish. The rest is at the two ends of the run: at first only first stages are ready, and at last only
  short pipelines still fit. In between, the fleet draws 0.96 of its budget.
- **False declarations, 0.05.** A new job needs its whole declared power to be spare, which leaves 0.03 undrawn.

## What was tried on the contacts

Six cells for 16 hours, seed 1:

| Change | With false power and links only | The whole mission |
| --- | --- | --- |
| Lending in contact only | 0.886 | 0.718 |
| A dispatched job lends what its predicted draw leaves, and waiters are dispatched on that | 0.910 | 0.718 |
| It needs its predicted mean over its whole profile (chosen) | Not run | 0.741 |

The last step overbooks a gap by the jobs' overestimates, and backfill starts each next job when one ends early. Jobs that are already running when the gap begins still count until their declared end.
The next step is to lend a dispatched job's whole load after its predicted end, and then to start stages on board.
