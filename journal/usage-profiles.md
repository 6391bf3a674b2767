# Planning from a tenant's finished jobs

**Problem.** Real users declare run times several times too long. A task whose declaration missed its deadline was rejected although it would have
finished: 77% of the tasks in a slice of the RICC log. Nothing measured that, since scenarios had no true run time.

## Predictors

Each job of two logs of the Parallel Workloads Archive (HPC2N by Ake Sandgren, RICC by Motoyoshi Kurokawa) was predicted from the jobs that had *finished*
before its submission: those with the same user, size and request (89% and 92% of the jobs had one), or else all of the user's, as shares of their requests.
"Short" is the share that ran over 1.1 times the prediction, and "total" the predicted work over the true one.

| Predictor | Within a factor of 2: HPC2N, RICC | Short | Total |
| --- | --- | --- | --- |
| The declaration | 0.48, 0.13 | 0.02, 0.00 | 2.56, 4.83 |
| The last run | 0.64, 0.49 | 0.29, 0.40 | 1.06, 1.44 |
| Mean of the last 2 | 0.65, 0.49 | 0.29, 0.40 | 1.04, 1.26 |
| Median of the last 8 | 0.65, 0.51 | 0.29, 0.42 | 0.96, 0.97 |
| Second longest of 8 | 0.64, 0.50 | 0.18, 0.32 | 1.39, 1.26 |
| Longest of 4 | 0.64, 0.48 | 0.17, 0.33 | 1.44, 1.78 |
| Longest of 8 | 0.62, 0.48 | 0.14, 0.29 | 1.62, 2.00 |
| Shortest of 8 | 0.53, 0.47 | 0.53, 0.58 | 0.49, 0.68 |

No predictor is accurate, and they differ mainly in bias. So one list of 8 runs serves three purposes: the median is unbiased, and is what sums of work use; the longest
is what a task reserves; and the shortest decides whether it may try at all.

## Goodput

Slices of 4,000 jobs from line 30,000 and 60,000 of each log, imported onto 4 cells for 2 hours at 1.2 times the budget, in the evaluator. Single runs vary by about 0.01 with any change.

| Option | HPC2N 30,000 | HPC2N 60,000 | RICC 30,000 | RICC 60,000 |
| --- | --- | --- | --- | --- |
| Exact declarations | 0.960 | 0.955 | 0.942 | 0.937 |
| Predictions; a plan takes at most 50% of the time to the deadline | 0.886 | 0.914 | 0.868 | 0.000 |
| The same, predicting again before a waiting task is rejected: by the longest run | 0.887 | 0.911 | 0.853 | 0.000 |
| By the median | 0.888 | 0.920 | 0.871 | 0.000 |
| By the longest run, with 80% of the time | 0.891 | 0.930 | 0.874 | 0.000 |
| 80%, no second prediction, and one trial at a time | 0.893 | 0.929 | 0.874 | 0.128 |
| The same with [precedence for overruns](lending.md#overruns), and feasible declarations reserved whole | 0.892 | 0.935 | 0.856 | 0.128 |
| The same with any number of trials (chosen) | 0.898 | 0.919 | 0.891 | 0.807 |

- **Wrong guess: a second prediction.** Most lost work had waited and been rejected, so predicting again at the latest start looked like the fix. It gained nothing, and was dropped.
- **The cold start is a deadlock.** The last slice is one user whose jobs take a third of the run, and whose every declaration misses its deadline, so nothing ever finished and nothing was ever learned. A fixed prior would accept a task that an
  honest tenant knows to be infeasible, and an array of those would run to its deadline and fail. So trials follow three rejections, and exclude arrays. One trial at a time was the cautious choice, but it
  lost every task that arrived before the trial had finished: 1,500 jobs of HPC2N in 150 s reached 0.40 with it, and 0.83 with any number. On real processes at c154d4cd, with a host load of 90, it reached 0.807 (the evaluator: 0.840), and every promise held.
- **Wrong choice: shortening a declaration that fits.** It gained at most 0.01 on these logs and 0.02 on the mission. An independent test then showed its cost: after three runs of 1 s, a run of 20 s with a true
  declaration was planned for 1.1 s, later tasks booked the time behind it, and it failed at its deadline. Such a declaration is now reserved whole.
- **A prediction above the declaration reserves nothing.** That would let a tenant reserve more than its quota counts.

## What a perfect predictor would reach

The evaluator played the slices from jobs 30,000, 45,000, 60,000 and 90,000 of each log, with a planner that was altered to read each job's true run time. One slice varies by up to 0.05 with any change, so these are means.

| The planner knows | HPC2N | RICC |
| --- | --- | --- |
| The profiles | 0.931 | 0.824 |
| The true run time, once the tenant has finished a job | 0.942 | 0.846 |
| The true run time of every job | 0.944 | 0.881 |
| The same, and shortens a declaration that fits | 0.954 | 0.895 |
| Exact declarations | 0.966 | 0.920 |

So no predictor that learns from a tenant's jobs reaches 0.88 on RICC, or comes within 0.03 of exact declarations there. Much of a slice is a burst of one user's jobs of about 1 kW, which arrive before any of them has finished:
in two slices, such tasks without a prediction expire with 0.18 and 0.20 of the offered work.

| Also tried | Result | Kept |
| --- | --- | --- |
| Trials also for a tenant whose similar jobs were all too long, and a second prediction for every task that expires | 0.921 and 0.823 on those slices | No |
| A trial at the first rejection | 0.836 against 0.828 on seven slices of RICC | No: it is within the noise, and runs honest tasks that cannot finish |
| A plan of the longest recent run, if that exceeds the declaration | On twelve slices of HPC2N, 0.909 against 0.911, and 0.89 of the overruns finish against 0.86. On a wave in which an eighth of the tenants always declare four fifths: 0.960 against 0.894, and 0.96 against 0.63 | No: it reserves more than the tenant is entitled to, and than its energy quota counts |

## Storage

Profiles are settings, so snapshots, backups and failovers need no new code. One setting for a tenant would rewrite up to 7 kB at each exit. Sixteen buckets of eight profiles, each evicting its least recently
updated one, and one setting for the tenant's totals, rewrite about 500 bytes. A synthetic job that ends as declared and has no group is not profiled, so the benchmarks' path has no new work.
