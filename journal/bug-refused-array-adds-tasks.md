# A refused array added tasks

**Found by** an independent test of the clients.

**How it showed.** `--array 4` after `--array 2` failed, but created two tasks of the new size, and the group's outputs repeated half of the work. `SubmitTaskArray` created four of five tasks when another task had one of its IDs.

**Cause.** The command line sends an array as independent requests, and the server tested only index 0 first.

**Fix.** Both look up all of the array's IDs first, with one query to each shard for each 1,000 tasks. The command line also omits the tasks that depend on a refused array. The lookup is no lock: a conflicting submission at the same moment can still [leave a part of an array](bug-partial-arrays.md), with an error.

**Test.** `testConflictingArray`, `TestRefusedArrayCreatesNoTask`.
