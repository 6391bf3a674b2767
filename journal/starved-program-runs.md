# The runs of real programs fail on a busy host

`TestRealProgramsGiveUndisturbedOutputsInProcessMode` failed in one run of `go test ./...`. Every output was right and every promise held, but 8 of its 15 tasks
had started again instead of continuing from an image.

**Cause.** A job runs under `SCHED_IDLE`, and so does the engine that writes its image. The test kills and wipes cells at fixed times, 22 to 28 s after the starts.
While the tests of other packages use every core, some engines have no acknowledged image by then. `TestRealProgramsGiveUndisturbedOutputs` makes the same
assumption, with 4 to 7 s.

| On 8 cores, one run each | Result |
| --- | --- |
| 40 busy loops at normal priority | The same failure, in 2 tasks. One engine wrote no image in 12 s |
| 10 busy loops under `SCHED_IDLE` | Passes |

**Change.** Both tests need `-faults.long`, and `.ci/run` runs them alone. Their workloads, times and assertions are the same.

**Rejected.** Delaying the faults until every task has an image lets the quicker programs finish before any fault, and so moves the race. An engine cannot
leave `SCHED_IDLE` for a save, since its `RLIMIT_NICE` is 0.
