# A refused array kept some of its tasks

**Found by** a review of an [earlier fix](bug-refused-array-adds-tasks.md). Each row was reproduced by a test on a real cluster.

| Trigger | Cause | Fix |
| --- | --- | --- |
| `SubmitTaskArray` met an array of the same size and another spec that lacked index 0. It added three of four tasks. | The lookup compared only index and size, and the spec was compared only at index 0. | The server first repeats the submission of a task that exists. |
| Two commands submitted different arrays under one ID at the same time. The refused one kept two of four tasks. | Both lookups found nothing, and all indexes then went together. | A command that submits one array sends index 0 alone first, as the server does. |
| A single task takes an ID between an array's lookup and its batch. The array keeps three of four tasks. | Each ID is decided at its own home shard, and nothing reserves it. | Open: the known issue `simultaneous-submission-splits-array`. |

Sending one task first orders two arrays, but not an array and a task with another index. It is not used for an array among other tasks of a file: a cycle in the file would then leave that task behind, and it would choose the shard of the group.

Two remedies were considered and not built. Cancelling the added tasks leaves their IDs taken, and some may have run. A complete fix has to lock up to 200,000 IDs at their homes, and release them after a server's failure.

**Cost.** One more call for an array on the command line, and for a repeated `SubmitTaskArray`.

**Tests.** `TestArrayWithoutItsFirstTaskIsCompletedOnlyWithItsOwnSpec`, and `TestArrayThatLosesAnIDAfterItsLookupAddsNoTask`, whose second case is an expected failure.
