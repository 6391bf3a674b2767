# Recovery points

## Problem

At 60 jobs of 2 to 40 GB a cell and 10 Gb/s a platform, one copy of every state takes 98% of the backplanes, and an acknowledgement crosses
three. Half of the jobs had no checkpoint, and a reset cost as much as a destroyed cell. The [first model](checkpoint-age.md) gave a mean loss of 98 minutes.
The evaluator, which runs the agent core and starts from an empty fleet, gives about 130: the first jobs keep generous intervals for hours.

## Representation

| Option | Judgement, on paper |
| --- | --- |
| The agent reports its local points only when it registers | No transactions, but the ledger could not show the loss, and a checker could not follow a branch. |
| Points only in the object | No task revisions, but fencing, deadlines and the API read only the task. |
| **Points in the task, and each replica names the one that it holds** | Chosen. A point costs a transaction, about 100 a second on 640 cells. |

The checkpoint and the points form one chain, so the resume point is simply its end, and needs no field. Discarding a branch is truncating the list.
Two rules were not obvious, and `models/recovery.pml` fails without either:

- A holder deletes the versions before its point, so a delayed acknowledgement of one of those would count copies that are gone. `last_version` refuses it.
- A holder must keep the acknowledged version although it is older than its point.

A reset usually outlasts the 8 s cell timeout. Fencing stays as it was, and the fenced task keeps its last point while it waits for the cell.

## Choosing levels

Each job minimizes its expected loss plus a price times its traffic. The price follows from the existing fair share, so it needs no solver. A job
chooses again with each version that it saves, which needs no further transaction.

Mean minutes lost in the evaluator, on `scenario generate failures` with seeds 201 to 203, which were not used for tuning. Each has about 365 jobs on destroyed cells and as many on reset ones.
"At risk" is the mean over all running jobs in the second half, which varies less.

| Variant | Reset | Cell destroyed | At risk with the cell | At risk with the platform | Backplane use |
| --- | --- | --- | --- | --- | --- |
| Acknowledged checkpoints alone (the upgrade gate closed) | 113, 117, 161 | 128, 129, 167 | 131, 134, 136 | the same | 0.92 |
| Points, with each job's plan fixed at its start (seed 201) | 3.1 | 79 | 60 | 234 | 0.91 |
| **Points, planned again at each version** | 3.1, 3.0, 3.0 | 33, 29, 31 | 36, 34, 35 | 240, 243, 243 | 0.89 |
| The same, with platforms lost as often as cells (seed 201) | 3.2 | 67 | 64 | 70 | 0.90 |

The scaled files have 15 jobs a cell and a quarter of the link, and request an interval of 10 minutes. They suffer the same failures in 12 hours instead of 16, and a
sample has only 90 jobs. The evaluator gives 36, 44 and 45 minutes for a destroyed cell at their true scale, and 38, 39 and 54 with time divided by 300 and sizes by 50,000.
For a reset it gives 4.4 to 4.6, and 4.7 to 5.2. Timeouts are not scaled: the 8 s that detect a silent cell become 40 minutes.

The same scaled files on real processes, each on its own machine at the same time:

| Seed | Reset | Cell destroyed | Goodput | 0.1.0: reset | 0.1.0: cell destroyed | 0.1.0: goodput |
| --- | --- | --- | --- | --- | --- | --- |
| 201 | 4.7 | 45 | 0.974 | 150 | 144 | 0.950 |
| 202 | 5.5 | 42 | 0.972 | 156 | 167 | 0.943 |
| 203 | 5.7 | 58 | 0.976 | 193 | 186 | 0.920 |

They lose 3 to 7 minutes more with a cell than the evaluator says, and miss the aims of 40 and 5 minutes, which the evaluator meets at full size. The next section
has the causes.

## A faithful scaled run

The scaled run now has whole platforms: 16 cells of 60 jobs at 10 Gb/s. It has two of them in place of four, with half of the failures.

| Cause of the difference | Effect | Remedy |
| --- | --- | --- |
| The time between resets was not scaled, so local points came at the requested 10 minutes | A reset cost 4.7 to 5.7 minutes | The file states it: 2.9 to 3.3 |
| 15 jobs a cell, and samples of 90 jobs | Means of 36 to 54 minutes in the evaluator too | 60 jobs a cell. The report also has the mean at risk over all jobs |
| Manifests, chunk edges and results do not shrink. A delta of 98 kB took 114 kB | About a tenth of the link at a byte divisor of 20,000, which overloaded it: 41 minutes at risk, against 34 in the evaluator | A divisor of 10,000. The evaluator counts those bytes, and gave 38 for that build |
| A time divisor of 100 took 80% of 8 cores | | 50 takes 50% to 75% |

Timeouts are still not scaled. The 8 s that detect a silent cell are 7 minutes, and the 1.2 s in which received heat decays are one.

## Filling the link

With known durations, no failures and 90% of the link, the least possible mean loss with a cell is 26 minutes, and 259 with a platform. Partners on other
platforms for a third of the jobs give 33 and 129. That is the roofline, computed from evenly spaced copies at one price. The steady state used only 81% of the link, for which it is 29.

Minutes at risk in the evaluator at true sizes, on two platforms, as the mean of two or three seeds. Runs of one build differ by about 0.5.

| Change | With the cell, without | With the cell, with |
| --- | --- | --- |
| A cell begins a due copy when its last one ends, and intervals divide the remaining time | 34.9 | 34.4 |
| Charges up to 95% of the link, not 90%. At 100% it is 34.0, and at 105% 37.6 | 34.4 | 33.6 |
| An overdue first copy is charged a tenth of its size for each interval. A third, which was chosen, gains 1.5 more where manifests overload the link | 34.0 | 32.5 |
| No bonus for an acknowledgement that is over twice as rare as desired | 39.1 | 36.5 |
| Due copies in order of work for each byte, not of lateness | 34.5 | 34.0 |
| One copy at a time on a cell, not two. On real processes it was 38 against 43 | 34.5 | 33.9 |

The gain was spent on the platform. 15 years is as much an assumption as 50, and is the lowest value that leaves real processes a margin below 40 minutes.

| Years between losses of a platform | 50 | 25 | 15 | 10 | 1 (the earlier planner) |
| --- | --- | --- | --- | --- | --- |
| At risk with the cell | 31.6 | 32.9 | 34.5 | 36.9 | 64 |
| At risk with the platform | 242 | 224 | 194 | 163 | 70 |

Acknowledged checkpoints alone have 131 to 136 for both, so no split that meets 40 minutes for a cell is as good for a platform. The rest of the distance to the roofline is mostly
failures: each destroyed cell needs about 100 new first copies, which is half an hour of its backplane. A platform without one had 28 minutes at risk, and one with three had 39.

- Charges up to 100% were best in the evaluator, and wrong for real processes. The link stayed full for 16 hours, with 38 minutes at risk against 32 at 96% and 25 years.
- A steeper or flatter price, and a penalty for changing from a near partner to a remote one, changed less than a minute.
- After a reset, the backlog took the cell's power, and two thirds of its jobs fetched their states elsewhere. They now return first. With 48 resets on 48 cells of 4 jobs, goodput rose from 0.864 to 0.939, and the
  time at risk with a cell fell from 63 to 47 minutes. A failing test of a dozen jobs showed this, and was first taken for noise.

On seeds 301 to 303, real processes lost 32, 33 and 39 minutes with a cell, and the evaluator gave 33, 32 and 31 for the same files. In the third run, one backplane was 55% and 62% used
in the hour after each of its two resets, and 43 minutes were at risk. The cause is not established. A scaled reset is shorter than the cell timeout, and a copy that waits for a failed partner holds its cell's only slot.

## Three ways to lose a checkpoint

| Fault | Decision | Rejected |
| --- | --- | --- |
| Cells in maintenance lowered the required copies, down to one | They count as lost cells do, so commits wait while most are away | Only keeping the old copies: the next acknowledgement would replace them with one |
| A resumed job failed with its last copy, although it ran | An instance reports that it waits for its state. Without that report it may be running, and then saves at once | A report that it has started: a transaction for each restart, and a race with the loss |
| A replica may hold three versions, and reserved two | The third is reserved once a job has a checkpoint and plans points | Three for every job: a third less storage, although few need it |

The Spin model needed no change: it already lets an instance save after its resume point has lost its copies.

## What failed at first

- The first results, 35 to 41 minutes with a third of the link idle, were wrong. The declared dirty share was still applied per acknowledged interval, so a
  job without acknowledgements rewrote almost nothing. It now applies per interval at which state leaves the cell. That is the scenario format's
  rule, and it suits a job with a fixed working set. A job that rewrites new data at a constant rate gains nothing from a longer interval.
- Charging up to 100% of the link filled it: on 15 jobs a cell, use was 0.99 and the loss at risk 59 minutes, against 45 at 90% and 48 at 80%. A job takes no
  local point while it sends, so a full link raises the loss in a reset too.
- With a platform lost every 10 years, a quarter of the jobs chose a remote partner, and the loss at risk with a cell was 48 minutes, against 41 at 30 years (in that run an
  acknowledgement also had no bonus). The default, then 50 years, is an assumption, not a measured rate.
- One periodic transfer at a time on a cell of 15 jobs gave 45 minutes, and two gave 48.
- The simulation found that a job which exits during a move with a short chain could not get its result acknowledged, because no replica was designated during a move.

## Limits

The loss with a platform is higher than in 0.1.0 at the default rates. A job takes no local point while its copy is sent, so on a link that needs
many minutes for one state a reset costs more: 13 minutes with 4 jobs a cell and a fifteenth of the link.
