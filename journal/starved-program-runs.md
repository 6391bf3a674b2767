# Fault runs on a busy host

## Real programs

`TestRealProgramsGiveUndisturbedOutputsInProcessMode` failed in one run of `go test ./...`. Every output was right and every promise held, but 8 of its 15 tasks
had started again instead of continuing from an image.

**Cause.** The test kills and wipes cells at fixed times, 22 to 28 s after the starts. While the tests of other packages use every core, some jobs have no
acknowledged image by then. `TestRealProgramsGiveUndisturbedOutputs` makes the same assumption, with 4 to 7 s.

| On 8 cores, one run each | Result |
| --- | --- |
| 40 busy loops at normal priority, in the test's session | The same failure, in 2 tasks. One job had no image after 12 s. A copy took up to 16 s, and under 1 s once the loops had ended |
| 10 busy loops under `SCHED_IDLE` | Passes |

The first explanation was that jobs starve under `SCHED_IDLE`. An independent test refuted it: on a host with autogroups, one job saved as often with 30 busy loops as with none.
Each job has an autogroup there, whereas the agents share one with every other test, so it is probably the agents that lack CPU time.

**Change.** Both tests need `-faults.long`, and `.ci/run` runs them alone. Their workloads, times and assertions are the same.

**Rejected.** Delaying the faults until every task has an image would let the quicker programs finish before any fault.

## Random faults

`TestLongRandomFaults/run_1` failed with seed 4, while other tests shared the disk: shard 0 had no leader from 32 s on. The run wipes servers at 22, 24 and 32 s, and
assumes that a wiped server recovers before the next fault. The first two needed 4.4 and 5.4 s to create their stores, and had no snapshot when the third was wiped.
Three of five disks were then empty, which is beyond [what a shard survives](../docs/replication.md), so it rightly elected no leader. The test is unchanged.
