# Pipelines, data and false declarations on fresh seeds

The figures are of 54db1e9c. Seeds 901 to 914 were not used for tuning, and each figure is one run. Real processes had three servers, TLS and the checker. Their data was on tmpfs, so an fsync cost nothing,
and up to ten clusters shared three cores of a busy host. a41727b4 refuses the new fields of these files, and was run only on `day`.

## The mission (target: 0.80)

The generator had no GPUs then. [mission-losses](mission-losses.md#with-gpus-on-fresh-seeds) has later figures, for `pipelines` too.

Brackets have the share of the [bound with contacts](../docs/scenarios.md#the-bound-with-contacts).

| `generate mission` with | Run | Goodput |
| --- | --- | --- |
| `--platforms 3 --cells-per-platform 2 --jobs-per-cell 30 --time-divisor 50 --byte-divisor 20000`, seeds 911 to 913 | Real processes | 0.763, 0.765, 0.728 (0.766, 0.767, 0.730) |
| The same files | Evaluator | 0.789, 0.793, 0.772 (0.793, 0.794, 0.774) |
| The same files | Evaluator at 08b970b7 | 0.727, 0.735, 0.719 |
| `--platforms 6 --jobs-per-cell 15 --seed 901`: 96 cells | Evaluator | 0.787 (0.792) |
| `--platforms 3 --seed 902`: 48 cells, a day at true scale with 60 jobs a cell | Evaluator, 54 CPU minutes | 0.821 (0.828) |

Every promise held on real processes. There, 0.993 to 0.994 of the accepted tasks finished, and all accepted critical ones; 0.976 to 0.981 of the windows were kept. Of the offered work, 0.88 to 0.92 of the critical finished,
0.75 to 0.86 of the standard and 0.26 to 0.29 of the batch. Pipelines that did not finish held 5% to 9% of the finished work.

**The workload of the target has not been run.** The generator has no GPUs. A day of 640 cells with 60 jobs each has two million tasks, and the evaluator, which has one thread, would need many hours:
four hours of it were a third read after 25 minutes. About a third of its time is the reconciliation of a cell's leases, which every transaction on that cell repeats. An attempt on 192 cells also found that the largest tenant's scenes
exceed the default storage quota of 1 TiB in 17 hours. The evaluator now lifts that quota, and an operator would have to raise it or delete scenes.

**Where the rest goes,** on 96 cells, in shares of the budget, of which 0.779 counts:

| Loss | Share | Cause |
| --- | --- | --- |
| Drawn by work that does not count | 0.054 | Mostly stages of pipelines that do not finish |
| The first and the last two hours, beyond the loss between them | About 0.06 | Only first stages are ready at first, and at last only short pipelines fit. The bound ignores dependencies. |
| Platforms in contact, between those | About 0.04 | They draw 0.93 to 0.95. A new job needs its declared power to be spare. |
| Platforms with contacts, between those | About 0.06 | They draw 0.64 to 0.92, and least while few tenants have a profile. |

On 48 cells with 60 smaller jobs each, the platforms in contact draw 0.95 to 0.99 between the two ends, and work that does not count draws 0.026. The planner needs 7.5 ms a task there.

The tuning files of [mission-losses](mission-losses.md) had 60 and 300 tenants, and these have 3,000 on a small fleet, so more of their jobs have no prediction.

## Each condition alone

| Work; target | File | Real processes | Evaluator | Met |
| --- | --- | --- | --- | --- |
| Pipelines; 0.90 | `pipelines --platforms 4 --cells-per-platform 4`, seeds 911 to 913 | 0.889, 0.888, 0.879 | 0.889, 0.887, 0.878; on 32 cells 0.881, 0.890, 0.889 | No |
| Their waste; 3% | The same | 0.7%, 0.7%, 0.4% | 0.7%, 0.6%, 0.6% | Yes |
| Data on platforms; 0.90 | `sensors`, seeds 911 to 913 | 0.978, 0.980, 0.980 | 0.965, 0.977, 0.994 | Yes |
| Declared run times; 0.88 | HPC2N from lines 45,000 and 90,000; RICC from the same | 0.937, 0.922; 0.821, 0.811 | 0.938, 0.929; 0.853, 0.772 | HPC2N only |
| Exact ones; at most 0.03 more | The same | 0.963, 0.956; no valid run | 0.995, 0.991; 0.932, 0.930 | No |
| Started jobs that overrun; 0.90 | The same | 0.989, 0.993; 1.000, 1.000 | 0.916, 0.694; 0.999, 1.000 | Not in one slice |
| | The mission's three files | 0.995, 0.987, 0.984 | 0.993, 0.987, 0.980 | Yes |
| False power; 0.85 | `wave --false-power --platforms 6 --cells-per-platform 8`, seeds 911 to 913 | 0.862, 0.814, 0.888 | 0.885, 0.849, 0.897 | Two of three |
| | The same on 640 cells, at 07f30567 on an idle machine | 0.837, 0.838, 0.835 | 0.842 and 0.835 on 384 cells, at 69a6b618 with a delay of 20 ms | No |
| | 48 cells with `--flat --orbits --time-scale 60`: only forecast limits | Not run | 0.906, 0.900, 0.896 | Yes |
| Estimated starts; 0.70 | `day --platforms 8 --cells-per-platform 8`, seeds 911 and 912 | Not run | 0.098, 0.107; a41727b4 has 0.097 on the first | No |

A slice has 4,000 jobs on 4 cells: for 400 s on real processes, and for 2 hours in the evaluator, so the two columns are different files.

**Guards.** Pipelines and sensors finished at least 0.999 of their accepted tasks on real processes, and kept every window. With false power and only forecast limits, the evaluator kept 0.981 to 1.000 of the windows,
and finished 0.986 to 0.998 of the accepted tasks, which include those on leases. With surprise cuts, real processes on 48 cells kept 0.939 to 0.974, and finished 0.961 to 0.989, and 0.994 to 1.000 of the critical ones.
Tasks of 900 W and more finish only 0.22 to 0.29 of their work there, against 0.82 to 0.86 for the smallest. What a false declaration gains was [measured later](incentives.md).
One run on 640 cells [violated P1](bug-postponed-lease-keeps-decision.md).

## What prevents the rest

- **Pipelines.** Of the 0.12 of the budget that is not drawn on seed 911, 0.079 lies in the last tenth of the run and 0.019 in the first. In between, the fleet draws 0.97. No pipeline arrives whose deadline would follow the end, and the bound ignores dependencies.
  Runs of 50 minutes in place of 30 [reach 0.92](pipeline-admission.md#on-fresh-seeds).
- **Declared run times.** In the worst slice, 0.151 of the budget is free while no task waits, because 323 tasks were rejected, 124 of them for an unreachable deadline. Another 0.064 is drawn by jobs that do not finish. No [predictor](usage-profiles.md#predictors)
  is within a factor of 2 for more than half of that log's jobs.
- **Overruns.** In the slice with 0.694, 57 jobs failed after their reservations had been extended. Their causes were not examined further.
- **False power.** Surprise cuts cost it: with forecast limits it reaches 0.90. On 384 cells, 0.119 of the budget is reserved and not drawn, 0.078 is free while tasks wait, and 0.037 is drawn by jobs that do not finish, against a bound of 0.843.
  Planning takes 1 to 2 ms a task. [Ordering the borrowers by slack](lending.md#borrowers-yield-by-slack) later gained 0.025.
- **Estimates.** Nothing had changed them; the planner now [keeps them](honest-windows.md#keeping-the-estimate). A wait for the next suitable exit is about exponential, and [no figure is within a quarter of more than a fifth of such waits](honest-windows.md#tasks-that-run-for-hours).

## Runs that were starved of CPU time

The four RICC runs, with hundreds of stateful jobs on a cell, first shared three cores with six other clusters. Sensor streams and handshakes timed out, and cells were fenced. Goodput fell to 0.37 to 0.62, and the checker reported
`P3/work_discarded` in three runs (115 findings), `P1/silent_slowdown` in one (10), and 302 stuck tasks in the fourth. In the two tasks that were traced, a fenced cell's finished job ran again, and a job lost its reservation on a cell that had not started it for 30 s.
The two runs with requested times were repeated with one other cluster on four cores. They had no finding, and are the ones above. The exact ones were not repeated.
