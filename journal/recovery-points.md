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

They lose 3 to 7 minutes more with a cell than the evaluator says, and miss the aims of 40 and 5 minutes, which the evaluator meets at full size. The full fleet
has not been played on real processes: at this speed it takes 1,900 captures a second.

## What failed

- The first results, 35 to 41 minutes with a third of the link idle, were wrong. The declared dirty share was still applied per acknowledged interval, so a
  job without acknowledgements rewrote almost nothing. It now applies per interval at which state leaves the cell. That is the scenario format's
  rule, and it suits a job with a fixed working set. A job that rewrites new data at a constant rate gains nothing from a longer interval.
- Charging up to 100% of the link filled it: on 15 jobs a cell, use was 0.99 and the loss at risk 59 minutes, against 45 at 90% and 48 at 80%. A job takes no
  local point while it sends, so a full link raises the loss in a reset too.
- With a platform lost every 10 years, a quarter of the jobs chose a remote partner, and the loss at risk with a cell was 48 minutes, against 41 at 30 years (in that run an
  acknowledgement also had no bonus). The default of 50 years is an assumption, not a measured rate.
- One periodic transfer at a time on a cell of 15 jobs gave 45 minutes, and two gave 48.
- The simulation found that a job which exits during a move with a short chain could not get its result acknowledged, because no replica was designated during a move.

## Limits

The loss with a platform is higher than before, by design, at the default rates. Recovery from a destroyed cell needs new first copies, which no charge covers.
