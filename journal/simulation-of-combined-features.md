# What wide runs of the simulation found where features meet

The quick set passed throughout. Runs of 2,000 to 5,000 new seeds of each workload found these.

| Finding | Cause | Change |
| --- | --- | --- |
| The ledger refused every revision of a moving task | Its target had registered again without devices | The registration aborts the move |
| A rewind of the time was refused | It erased the eviction of a stopping task, and it used records that an earlier commit of the same rewind had replaced | The eviction stays, and each task is read again |
| The ledger refused a dispatch (1 of 5,000 eviction seeds) | The window was overdue, so the job would have outlasted it and kept memory that another had reserved | Only its deadline timer starts an overdue window; no test has a fixed course for this |
| Thousands of commits at one instant (2 of 3,000 pipeline seeds) | A placement did not cover its task, so the dispatch was recalled, and the task was placed in the same way again | A task is recalled once in 5 s |

The last change bounds the loop. Why the placement fell short is not known; both tasks had a prediction and an extension.

## Still open

None of these has a test with a fixed course yet, and any change of the planner changes which seeds show them.

- Pipeline seed 155 at 20abd560: a critical task preempts others, and is cancelled in the same transaction.
- About one contention seed in 3,000 evicts a job for a window that then does not start.
- A producer went from epoch 1 to 3 without a recall of the stage that followed it. 68cc0833 lets its exit commit, but the cause is not known.
- Eviction seed 17 at af081eb8 gave up a result. Two later commits, 9f7ca0ab and aa7a50e3, fix losses of that kind, and nobody has checked that they cover it.
