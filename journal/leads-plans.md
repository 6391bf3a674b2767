# Leads on the planner

An independent test of the planner, and reviews of its fixes, left these suspicions. Each fix has a test that failed without it.

| Lead | Outcome | Test |
| --- | --- | --- |
| The ledger refuses the start of a window for memory | It did in 12 of 2,000 random runs. A late start makes the occupation indefinite, so the ledger checks the whole window again; the planner checked only what follows it. It now checks both, and plans the task again. | `TestLateWindowIsPlannedAgainIfAnInstanceHasExtendedIntoIt` |
| A deferral has the reason `WITHIN_BUDGET` | 94 did in 90 random runs, and none does now. The reason ignored a victim's memory, a maintenance drain, a predicted fall, load that is held for standard work, and an occupation that staging lengthens. | `TestDeferralUntilAnEvictionNamesTheMemory`, `TestDeferralForAMaintenanceDrainNamesTheCell` |
| Power times staging time overflows at 1 GW | It did, and the submission was refused. The product saturates. | `TestWorkOfALongStagingTimeDoesNotOverflow` |
| A waiter is not in the queues of a platform that is added later | It was not, and started only at its retry. The next tick now adds it, which scans the waiters once. | `TestFirstCellOfAPlatformTakesTheTasksThatWaitForIt` |
| Each requeue counts again toward the history limit | It did. A requeue now subtracts the task from the period of its end. | `store.TestRequeuedTaskCountsOnceAsHistory` |
| A returned cell has 0 W, a decision erases an eviction, an overrunning job does not resume before one, `needed_by` is stale | All four repeated, and have their own entries. | |
| An updated deadline leaves a count in the margins; a cordon does not abort a move to its cell | The code already handles both. | |
| A cut commits before the report of a job's end, and rejects the task | It did, and has [its own entry](bug-cut-overtakes-job-end.md). | |
| The estimate of a retry that avoids the free cells is too late | It is: the estimated start was the latest possible one, and the task started after 10 minutes. Unchanged, since an estimate is no promise. | |
| A critical task was rejected while it ran under its reservation | Two of about 400 tasks lost time that way under contention on real processes. In a second run that logged every delayed grant, each wait of over a second was [the drain of a device](bug-device-drain-starves-successor.md#later-plans). | Those of that entry |
| A reserved window starts on a draining cell | Only if a maintenance drains it, and the window was reserved before. That is documented, and the job is planned around the maintenance. Read in the code. | |
| A task that waits with `LEDGER_RESTORED` has a false estimate | It has none: no cell has returned when the restore decides. Its message called the last feasible window an estimate, and no longer does. | `convert.TestDecisionOfARestoreClaimsNoEstimate` |
| Tasks are rejected within 3 s of a deadline that they could meet | Those that were traced had overrun, and were waiting for power again. No task waits in its last 3 s, so that its rejection survives a failover; [a later start was tried](weak-workloads.md). Unchanged. | |
| The rule on renewed windows fails in about 1 of 1,000 Save seeds | In seed 111003311 at 573139d7, a job was evicted for a window that begins in the same millisecond as the renewed one. It held the memory of both, and got the time to save. The rule allows only an earlier window, so it is probably too strict. Unchanged. | |

The size of `ListDecisions` after a commit loop was not measured, because that loop is fixed.

## Seen, but not examined

- A task of 1 s whose only window began within 3 s of its deadline was rejected.
- A synthetic job 1.2 s from its end was rejected when its cell degraded.
- A deferral can carry the reason `WITHIN_BUDGET` or `RESERVATION_EXTENDED`.
