# Honest windows

**Problem.** With the [fluid plan](fluid-plan.md), 0.62 of the estimated windows were accurate in the wave, and 0.2 to 0.3 in `overload` and `stampede`.

**How we knew.** We listed the stated and the actual wait of every deferred task. The actual waits have two modes. In the wave, 0.72 of the tasks start within 2 s, and 0.12 in the last
two fifths of their slack; in `overload`, 0.11 and 0.71. The plan stated neither. It counted waiters of other sizes against a small task, which starts in
a gap that they cannot use. And it ignored the later arrivals that overtake a long wait. A decision tree over 26 features of the queues reached only 0.80 to 0.83
on its own training data in the wave, so prediction alone could not be enough.

## Each step

Means of seeds 1 and 2 on 320 cells (160 for `overload`). Each cell has the accuracy and the goodput.

| Step | `wave` | `overload` | `stampede` | Kept |
| --- | --- | --- | --- | --- |
| Before | 0.60, 0.957 | 0.27, 0.944 | 0.24, 0.935 | |
| A short wait from the task's own queue; overtaking from a histogram of the arrivals' slack | 0.74, 0.958 | 0.41, 0.945 | 0.26, 0.934 | The first |
| And every queue is served in the order of its stated windows | 0.81, 0.955 | 0.73, 0.921 | 0.33, 0.928 | No |
| Only windows within 1 s are served in that order; overtaking from where arrivals land in the queue | 0.80, 0.957 | 0.64, 0.944 | 0.33, 0.934 | Yes |

A plan that the scheduler follows throughout is the most accurate, but it is nearly first come, first served. Work with late deadlines then starts early, none is left for
the end of an overload, and goodput falls by up to 0.023. Goodput matters more, so only the short windows are kept by force.
The histogram failed because it assumed that future arrivals have today's slack. With shared deadlines they have less and less.

Calling a queue stalled when a waiter ahead was older than 2 s gained nothing.

## Tasks that run for hours

Those steps had constants in seconds. On a day at true durations, a third of the estimates stated over 25 minutes, and half of those tasks started within 35 s. Over half of the warnings were false.
The longest short wait and the window of the rate of starts now grow with the live tasks' mean duration. On 128 cells that raised the correct warnings from 0.36 to 0.55,
but the accurate estimates only from 0.11 to 0.14. A wait for the next suitable exit is about exponential, and no figure is within a quarter of more than a fifth of such waits.
The wave hides that, because its waits are under the tolerance of 1 s.

## Keeping the estimate

**No regression.** 0.2.0 was quoted at 0.29 over a day, and 0.3.0 at 0.10. The first had 640 cells and the second 64. On one file of 64 cells they reach 0.089 and 0.102, and 0.3.0 reaches 0.278 on 640 cells without state.
Ten times the exits put more waits under the tolerance of 1 s.

**Where the error was.** In the first half of a day on 64 cells, 0.70 of the tasks started too late, 0.16 too early and 0.05 never. Standard tasks that were told 4 to 15 s waited for anything from 1 s to an hour, since later arrivals took their exits.
A better calibration ends at a fifth, as above. But most running jobs have hours of slack, so a late start can be prevented: a task that still waits at its stated time postpones one of them.
Holding a task back until its time would prevent the early starts too. We did not build that, because it delays work for no one's benefit.

Accuracy and goodput in the evaluator, with one run each. The days have 64 cells and no state, the wave 160 cells, and `overload` 80.

| A task at its estimated start | Day, seed 1 | Day, seed 2 | `wave` | `overload` | Kept |
| --- | --- | --- | --- | --- | --- |
| Only waits | 0.10, 0.950 | 0.11, 0.954 | 0.76, 0.952 | 0.56, 0.927 | |
| Postpones any job that is not critical | 0.80, 0.954 | 0.76, 0.960 | 0.90, 0.952 | 0.84, 0.939 | No |
| Only lower ranks | 0.74, 0.950 | 0.73, 0.961 | 0.88, 0.953 | 0.81, 0.928 | No |
| Any job that then keeps half of its duration as slack, checked after the search | 0.19, 0.947 | 0.23, 0.955 | 0.79, 0.951 | 0.58, 0.927 | No |
| Jobs of at most its rank | 0.79, 0.953 | 0.77, 0.962 | 0.90, 0.951 | 0.79, 0.930 | Yes |
| The same, only if the plan would start it soon anyway | 0.75, 0.948 | 0.75, 0.962 | 0.89, 0.947 | 0.64, 0.926 | Yes |
| The same, and not for a dominant tenant (chosen) | 0.75, 0.948 | 0.74, 0.962 | 0.89, 0.947 | 0.61, 0.926 | Yes |

Each restriction answers a loss:

- **An estimate must not outrank the queue.** A flood that got its estimates while it was alone kept them against a later tenant, whose share fell from 75% to 20%. Urgent batch tasks and producers were starved too. Existing tests found all three.
- **Stages of pipelines** lowered `pipelines` from 0.882 to 0.847, since a first stage that starts commits the rest. With later stages alone it was 0.883, but an admitted fan-out missed its deadline in a test.
- **Postponed work takes the time that an overrun needs.** Where an eighth of the tenants declare four fifths of their run time, the share of their started jobs that finished fell from 0.64 to 0.48. Sparing the cells with such a job restores 0.63.
  On the public logs most cells have one, so the accuracy there is only about 0.4, where it could be 0.6 to 0.8. It stays at 0.2 in the mission, whose work is mostly in pipelines.

**On fresh seeds,** days of 64 cells with state (921 to 923) reach 0.738, 0.739 and 0.735, at a goodput of 0.950 to 0.956. One of 640 cells without state (924, on the Iridium orbits) reaches 0.829 at 0.964. A day of 640 cells with state was not run.
Three waves of 640 cells have a goodput of 0.955 to 0.958 with and without the change; their accuracy rises from 0.80 to 0.87, and their kept windows fall from 0.986 to 0.982.

The nine variants of [the performance page](../docs/performance.md#planning-a-full-fleet), on seeds 401 to 403 at bd5df4da, keep their goodput within 0.006, and gain 0.05 to 0.44 of accuracy. One `stampede` keeps only 0.91 of its reserved windows, where 0.3.0 kept 0.95; we did not find why.

**The price** is decisions: 3.5 a task over a day in place of 1.9, and 2.6 in the wave in place of 2.4. The planner's time a task rose by about a tenth, which is within the noise of a busy host, and a busy planner skips the search.
The mean time to start falls by 8% to 32%.

## What no estimate can know

- In `stampede`, six tenths of the tasks arrive in three bursts. Half or more of the tasks that got a long window in a lower class never start, because the rest of
  a burst, or the next one, goes before them. Nothing before a burst foretells it.
- In `overload`, standard tasks arrive for 130 s and then stop. Until that moment the run equals one in which they continue, and batch work would not run.
  No first decision is right in both. We warn, since a false warning costs a client less than a late rejection, and so about three quarters of those warnings are false.
