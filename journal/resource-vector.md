# One resource vector

## The problem

In 0.1.0 only power and heat were on a cell's timeline. Memory, storage and job slots were three counters, each
with a rule of its own, and each failed on a running cluster:

| Input | Result |
| --- | --- |
| Tasks for tomorrow, in windows that do not overlap | Their memory counted today, and idle cells rejected a critical task |
| 18 tasks with one earliest start, of which the disks hold two | All got a reserved window, and 16 lost it |
| 2,048 batch tasks of 0.001 W | They took every slot, and a critical task was rejected |
| A critical 800 W task among 100 W batch tasks, under a quota of 1,000 W | 47 later batch tasks started, and it was rejected |

`Apply` did not check memory at all.

## Decision

`timeline.Load` has all five resources, and `findShortResource` is their comparison. They differ in one respect, which no
uniform rule can hide. A lower limit takes power back within a transaction, but nothing takes memory back from a job that is late.
So power and heat are never overcommitted, whereas a footprint is checked when it is admitted: a window against the timeline, and
an instance against what the cell holds at present.

How long an instance holds its footprint was the choice. Only the last option was built.

| Option | Consequence |
| --- | --- |
| Until its deadline | Never overcommitted, but tasks with distant deadlines cannot share memory in turn |
| Until the end of its reservation | A suspended job without a reservation is invisible, and windows are booked on its memory |
| The same, but indefinitely while its reservation does not cover it | Chosen. A later reservation may become overcommitted, and is resolved at its start, since the job is usually covered again long before |

A reservation names the cells of its copies in `Task.storage_cells`. Creating the object early would have been simpler, but a
follower of 0.1.0 sums objects without regard to time, and would refuse the transaction. `Transaction.checks_occupancy` selects the
new checks, because 0.1.0 wrote entries that overbook storage.

A share is a dominant resource share: a tenant is beyond it if it is so in any resource.

## What failed

- Windows that waited for another job's storage were consecutive and looked right. But an exit leaves a result of unknown size, so
  they were promises that the planner could not keep. Such a task is now waitlisted.
- Jobs that a quota preemption had suspended were pulled to other cells when the quota returned, although their own had room.
  They now try their own cell first.

## Cost

`umbra scenario evaluate` on `wave`, seeds 1 to 3, with both binaries running at once on a busy machine. The new binary has
other changes of the same release too.

| | Goodput | Reserved windows kept | Planner µs a task |
| --- | --- | --- | --- |
| 0.1.0 | 0.953, 0.953, 0.954 | 0.972, 0.977, 0.975 | 756, 584, 571 |
| With the vector | 0.951, 0.953, 0.954 | 0.973, 0.979, 0.978 | 887, 791, 681 |

A step grew from 40 to 88 bytes, and Go keeps no struct of five fields in registers. Passing pointers in the fit then took 10
platforms from 495 and 673 µs to 473 and 583, against 417 and 460 for 0.1.0. `BenchmarkTaskLifecycle` on 640 cells takes 10% to 17% more CPU time.
The next gain is to store the constant limits once, and not in each step.

## Ratings

"Large" was a quarter of the highest rating, and an unrated cell was unbounded. One agent that never published so turned off every
rule for large tasks, which cost 2 points of goodput. It is now a quarter of the median of the known ratings. An unrated cell delays
the rejection of an oversized task for 30 s.

## Unobserved rises

A publisher whose clock was 30 s behind had 1,800 W reserved under a true limit of 1,000 W for 29 s. Clocks cannot be compared
through a publication that may be resent, so the planner instead withdraws a rise that no publication has observed 2 s after its start.
The simulator did not publish at a rise, and with the rule alone goodput fell from 0.953 to 0.906. Publishing at each rise restored it.

## Concurrent cuts

The cells of a cut were drafted on 8 goroutines, from shallow copies of the planner. That was safe only while no drafted path
wrote a cache. It is deleted; "Plan every resource on the timeline, by priority and share" is the first commit without it.
`BenchmarkCut` took 108, 129 and 216 ms with it and 145, 179 and 139 without, on a busy machine, and takes 176, 187 and 206 with the vector.

## An array instead of fields

Devices need more resources, so the footprint became an array that `timeline.Resource` indexes. Power and heat stay fields, since they alone
are compressible. The guess was that loops, which Go does not unroll, would cost as much again. `BenchmarkTaskLifecycle` on 640 cells,
with both binaries running at once, took 12.27, 12.05 and 11.38 µs before, and 12.34, 12.14 and 12.19 after. Goodput on `wave`, seed 1, was identical.
