# Bounding the work of a tick

**Problem.** A shard with about 330,000 jobs that never ran answered only every few seconds for 28 s, and committed limits
late ([scale-out.md](scale-out.md#the-full-load-with-the-wave)). There was no profile.

## Reproduction

`BenchmarkFleet` plays one such shard in virtual time: 4,272 cells, 2,700 tasks a second, 330,000 waiting tasks and the wave.

| Guess | Result |
| --- | --- |
| Jobs that never exit | Wrong. Ticks took under 2% of a core. |
| Jobs that report no progress | Partly. Reports took up to 39% of a core, because each drafted its whole cell, but ticks stayed under 50 ms. |
| Their platforms fall silent | Every scan, four times a second, decoded each of their tasks: ticks of 650 ms, and 185% of a core. |

The third matches the symptom, since limits get one slice of 4 ms between two ticks. We cannot show that it is what happened.
Reading every loop for the same kind of fault found more:

| Event | Work in one call, before | Now |
| --- | --- | --- |
| A link outage | Every task of every silent cell, at each scan | Read once, into a list by time |
| Fencing or draining many cells | All of them | Queues of cells |
| Draining 128 cells with data | 8.2 million reads, because each move measured every other | Moves are indexed by platform |
| The end of any move | Every move and every evacuating cell | The cells of that platform |
| Filling a cell | Up to 512 starts | 64 |
| A progress report that needs room | The whole cell | Left to the task's retry |
| A cell's rating changes | Every cell | Counts by rating |
| A deposed leader reverts | Every task of the cell, twice for each reverted task | Nothing, unless time moves back before a trimmed step |

The budget of a tick existed, but most of these loops did not count against it. Reads of the ledger now count by themselves.
`TestMassEventsTakeBoundedWorkInEachCall` counts the records that each call reads and writes; all six of its cases failed before.

The first commit of the last row left a timeline trimmed after a refused transaction. The ledger's property test found it, and the next commit fixed it.

## Result

One run each, on two 8-core machines; the second was about a fifth faster on unchanged code. Shares are of one core.

| Scenario | Ticks, before | After | Other |
| --- | --- | --- | --- |
| `link-outage` | 185%, up to 653 ms | 15%, up to 27 ms | |
| `stalled-jobs` | 36% | 40% | Reports 20%, then 6% |
| `hot-platforms`, 100,000 tasks a second | 8.2% | 4.1% | |
| `wave` | 1.7% | 1.3% | |

## Visits in vain

A full cell with waiters tried them after each exit, up to 20 times a second. A fixed pause is either too short for a busy shard
or costs goodput on an idle one, so the pause is now the wasted effort times the planner's rate of effort. Removing the pause
altogether changes goodput by under 0.001. A later profile at 100,000 tasks a second put the waiters' own searches at 11% of the loop, so a busy
planner now rations those too.

## The wave's late p99

We expected the planner to explain it. It takes a tenth of a core late in the wave, of which publications are the largest part: all
ramping cells publish in the same instant, 2,850 of them. Each had copied its timeline five times, for about 20 us; in place, on a quieter machine, it takes about 13.
That still makes one burst of 35 ms a second. This is the model's behavior; we did not confirm it on a cluster.
