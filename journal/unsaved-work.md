# Moving a job, or letting it wait

**Problem.** The planner of 0.1.0 assumed that a move keeps all of a job's work. A program that resumes only from its own
calls keeps none since its last call. A 30 s job with a 50 s deadline was drained at 24 s, restarted, and rejected. After
a cut of 10 s, 5 of 12 suspended jobs were moved as the power returned, because another cell's limit rose first.

**Decision.** `estimateLostWork` says what a move or a fence loses, and is the only function of the planner that reads the
checkpoint mode. Reservations on a target, drains, relocations and the choice of a victim all use it.

## How long a dropped job waits

A 30 s job with a deadline of 10 minutes is cut after 20 s, on the planner's test shard of three cells. When all cells
are cut, they recover 100 ms apart, and the job's own cell last. Each figure is the finish time in seconds, and `*` marks a move that
discarded the 20 s. The runs are deterministic.

| Policy | Own cell, 10 s | Own cell, 60 s | Own cell, for good | All cells, 10 s | All cells, 60 s |
| --- | --- | --- | --- | --- | --- |
| Move at once, as 0.1.0 did | 50* | 50* | 50* | 60* | 110* |
| Wait until a restart barely fits | 40 | 90 | 596* | 40 | 90 |
| Wait as long as the lost work took | 40 | 70* | 70* | 40 | 110* |
| The same, and the target must last 5 s (chosen) | 40 | 75* | 75* | 40 | 90 |

Waiting to the end discards the least, but leaves an idle fleet unused for almost the whole slack, and then stakes the deadline on
one search. Waiting as long as the loss is the ski-rental rule. Alone it still moves the job at the end of a long cut, which the
confirmation prevents for 5 s more in the other cases. The first policy is that of the commit before "Plan moves by the work that they lose". The
other two that lost differ from the chosen one by one line each, in `computeWaitEnd` and `confirmMove`.

A drain knows no end to wait for, so it compares the job's remaining time with the loss. It does not wait for a job's next
call, whose time the planner cannot know. A stop signal is the way to get that call.

## Billing

`Task.discarded_work` now grows only by failed attempts. A second, unbilled field was rejected: every replica sums
usage from the log, so replicas of two releases would have disagreed, and old records would have changed their charge.

## Preemptions and their beneficiary

A move committed its preemptions first, and then could fail to find a chain of holders. With one of two platforms silent, that made
31 preemptions and no move in 60 s. Both now commit in one transaction. With the two commits put back, the simulation's new rule fails within
its quick seeds.

## Reasons

The rule that a binding budget has less available than requested found one more false reason in 13 of the simulation's 200 quick seeds:
`INSUFFICIENT_STORAGE` with a terabyte free. That code also stood for a cell with a disk fault, and for a checkpoint without a connected holder. Both are now `NO_ELIGIBLE_CELL`.
