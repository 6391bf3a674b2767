# A restore decides an exit as the live ledger does

## Problem

A restore finds results on the cells, and must tell whether each ended its task. It inferred that from the attempts that were left, which was a second retry policy.
Each feature of the live one that it lacked was a bug: [`retry_on`](bug-restore-ignores-retry-on.md), [revoked timeouts](bug-restore-fails-at-raised-limit.md) and the [count of attempts](bug-restore-resets-attempts.md).

## Options

| Option | Result |
| --- | --- |
| Teach the inference each further rule | Passed for `retry_on`. The next rule would be missed again. |
| Cells store the ledger's decision with the result | A cell in a gap has none, and that is when results wait on disks. |
| **One function, and labels with its inputs** | Chosen: `lifecycle.ClassifyExit`. |

## Design

A label has the exit's kind, its work, and the instance's counts of attempts and of suspected restarts. The restore rebuilds the task's record from those, after it has repeated the lost updates.

The function also reads the time and the fleet's memory. The restore passes its own time, not that of the exit: the report was later than the exit, and a
retry that no longer fits would end as a rejection without the result's outputs. Evidence of the lost decision overrides the function. That is a recorded
discard, or holders that have deleted the version before the result.

The count of failed attempts travels in the object's list of unsaved logs, which the replicas already return. It carries the requeue count, since a requeue begins another count.

## Cost and limits

About 20 bytes in a result's label, and 4 in each entry of unsaved logs. A label of 0.4.0 keeps the earlier inference.
A task whose last attempt left no result runs once more, like any task that ended without data.

## Checks

`TestRestoreWorkload` restores during gaps, with pipelines on board and disks that return from an earlier gap. It compares each task's outcome, outputs and attempts with the lost history.
Its first 4,000 seeds showed three mistakes of the [ancestry rule](version-ancestry.md), and two older bugs:

| Finding | Fix |
| --- | --- |
| A rolled-back cell's claim had three copies, and the acknowledged result only two, since the rollback had taken one | Copies are no longer compared |
| That earlier version was ignored if it was a failure | Only a retried failure is |
| With degraded cells, one copy of a stage passed for proof of its acknowledgement | Two copies, unless the shard has one cell |
| A version of a granted epoch passed for a lost requeue | [bug-restore-requeues-granted-epoch](bug-restore-requeues-granted-epoch.md) |
| The end of a restore deferred a stage after its deadline | [bug-restore-defers-late-stage](bug-restore-defers-late-stage.md) |

The simulation's failed results also claimed work that their state lacked, unlike the agent's, which gave a retry too much slack.
