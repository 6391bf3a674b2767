# What wide runs of the simulation found where features meet

The quick set passed throughout. Runs of 2,000 to 5,000 new seeds of each workload found these.

| Finding | Cause | Change |
| --- | --- | --- |
| The ledger refused every revision of a moving task | Its target had registered again without devices | The registration aborts the move |
| A rewind of the time was refused | It erased the eviction of a stopping task, and it used records that an earlier commit of the same rewind had replaced | The eviction stays, and each task is read again |
| The ledger refused a dispatch (1 of 5,000 eviction seeds) | The window was overdue, so the job would have outlasted it and kept memory that another had reserved | Only its deadline timer starts an overdue window |
| Thousands of commits at one instant (2 of 3,000 pipeline seeds) | A dispatched task was overrunning. A lease that ends before the deadline never covers its task, so the dispatch was recalled, and placed in the same way again | A dispatch with a lease stays, and its lease begins at its planned start |
| A critical task preempted others, and was cancelled in the same transaction (pipeline seed 155 at 20abd560) | The cancellation dropped the victims only if its task was last in the transaction, and the leases had been appended after it | Cancellations complete a transaction first, and cover windows too. The seed passes at that commit with the new order. |
| An eviction was followed by no start (about 1 of 3,000 contention seeds) | Three causes; see [save times](save-times.md#futile-evictions) | |
| A producer went from epoch 1 to 3 without a recall of its follower | Not reproduced; see below | A transaction that ends a producer dispatches no follower of it |
| A result was given up (eviction seed 17 at af081eb8) | A quarantined cell returned from a gap, and its delayed report of a failed copy requeued the task | Already fixed by 27539511. With that hunk the seed passes at af081eb8. With 9f7ca0ab and aa7a50e3, which were the guess, it still fails. |
| A lost copy was never reported (pipeline seed 3000096 at 5cac92dd) | The cell's checks were slower than its scrub, which erased each result while it was queued for its report | The scrub skips an object that is queued or being checked |

**The recall loop.** The first change limited a task to one recall in 5 s, and guessed that predictions were the cause, since both tasks had one.
A trace of the two seeds at 68cc0833 showed that the placements did cover them, and that the conversion to a lease followed. The limit is deleted.

**The producer's epoch.** No seed of it was kept, and pipeline seed 32 at 20abd560 is another bug, which 3a3e36ee fixed. Reading `followProducers` found one path
that gives the same epochs: its index has only committed stages, so it missed a follower that the same transaction dispatched. `TestStageIsNotDispatchedByATransactionThatEndsItsProducer`
builds that transaction by hand. Whether it is what happened is not known.
