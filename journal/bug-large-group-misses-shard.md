# The first stages of a pipeline chose its shard alone (open for large groups)

**Found by.** An independent test of the clients, on real processes.

**How it showed.** With two shards, 25 of 36 second stages that needed a GPU, 16 GB or a platform were rejected on an idle fleet, although each pipeline was submitted at once.

**Cause.** A server chooses a group's shard from the members in its first batch. `SubmitMany` and `submit_many` sent the tasks without dependencies in batches of their own, and a schedule did so beyond 1,024 tasks.

**Fix.** No batch divides a group of up to 4,096 tasks and 4 MiB, the largest batch that a server takes. `taskgraph` has that rule for Go, and `_batch.py` for Python.
Such a batch would have had one retry timeout where its parts had one each, so the timeout begins again after 256 final results.

**What remains.** A larger group is divided as before. Two ways to show its later stages to the server were considered:

| Way | Why not |
| --- | --- |
| Put one task of each stage into the first batch | The server refuses a task whose dependencies do not exist, and a refused task must not choose the shard. A stage that merges all tiles can only come last. |
| Send the group's needs in a field of the batch | That is an addition to the API, for groups that have a way out: `platforms` on their first stage. |

**Cost.** None that six alternating submissions of an array of 4,000 tasks showed: 0.24 to 0.42 s, against 0.25 to 0.42 s.

**Tests.** `TestFirstBatchOfAGroupHasEveryStage`, whose last case is the expected failure, `TestRunSubmitsEachGroupInOneBatch` and `test_batch.py`.
