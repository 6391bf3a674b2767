# A refused array kept some of its tasks

**Found by** a review of an [earlier fix](bug-refused-array-adds-tasks.md). Each row was reproduced by a test on a real cluster.

| Trigger | Cause | Fix |
| --- | --- | --- |
| `SubmitTaskArray` met an array of the same size and another spec that lacked index 0. It added three of four tasks. | The lookup compared only index and size, and the spec was compared only at index 0. | The server first repeats the submission of a task that exists. |
| Two commands submitted different arrays under one ID at the same time. The refused one kept two of four tasks. | Both lookups found nothing, and all indexes then went together. | At first, a command with one array sent index 0 alone. The lock replaced that. |
| A single task takes an ID between an array's lookup and its batch. The array keeps three of four tasks. | Each ID is decided at its own home shard, and nothing reserves it. | The array is locked on every shard before its lookup. |

Sending one task first orders two arrays, but not an array and a task with another index. Cancelling the added tasks was rejected: their IDs stay taken, and some may have run.

A lock was first thought too costly, since an array has up to 200,000 IDs with homes of their own. But the IDs follow from the array's ID and size, so one setting on each shard covers them all.
The shard that would create a task checks it. The lock expires 15 s after its last renewal, so no failure leaves one behind. A rival gets a retryable error, because the array may still be refused.

The holder is a random number on the command line, and a keyed digest of the request in `SubmitTaskArray`, so that an identical retry does not wait for a failed attempt.
The command line cannot use the digest, because its relative times differ in each run.

**Cost.** Two more commits on each shard for an array. While any lock holds, a submission whose ID ends in a number costs one lookup.

**Tests.** `TestArrayWithoutItsFirstTaskIsCompletedOnlyWithItsOwnSpec`, `TestArrayWithASimultaneousRivalGetsAllOfItsTasksOrNone`, `TestArrayAndASimultaneousTaskNeverShareItsIDs`, and those of `planner/arraylock`.
