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

## What no estimate can know

- In `stampede`, six tenths of the tasks arrive in three bursts. Half or more of the tasks that got a long window in a lower class never start, because the rest of
  a burst, or the next one, goes before them. Nothing before a burst foretells it.
- In `overload`, standard tasks arrive for 130 s and then stop. Until that moment the run equals one in which they continue, and batch work would not run.
  No first decision is right in both. We warn, since a false warning costs a client less than a late rejection, and so about three quarters of those warnings are false.
