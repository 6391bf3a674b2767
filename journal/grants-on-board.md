# Resumption and handoff out of contact

A cell that degraded in a gap moved 0 of 20 jobs, and one that was reset idled until contact. [dispatch](dispatch.md) has the model.

## How a claimed instance runs

| Option | Verdict |
| --- | --- |
| A second lifecycle in the agent | Not built. Starts, points, backfill, stop signals and exits would each exist twice. |
| The agent derives the record that the ledger would commit, and follows it | Chosen. The source adds a `Move`, and the claimant the epoch and the point. Only the report differs. |

## How the partner learns of the task

| Option | Verdict |
| --- | --- |
| The task is in the partner's schedule too | Not built. It doubles the task records on the uplink, and needs an index of tasks by partner. |
| The source sends its record with the offer | Chosen. The partner checks that the peer is the task's cell, and that both are replicas. The ledger checks the grant again. |

## When the schedule is stored

Only from the end of a session to the next full schedule, when it cannot change. Writing every update would cost a sync for each, and a schedule from before a
reset in contact would rerun jobs that the ledger has since given to others. The price: a reset in the 1.5 s before the session times out finds no schedule.
A restored schedule deletes no object, since a rolled-back one could omit a counted copy.

## Differences from the model

- The model compares a claim's base with the ledger's lineage. The planner instead records the claim's resume point, which is refused unless it follows the task's last
  version. That also adopts a job whose cell missed the last acknowledgement.
- A single adoption needs no record. A registration names the dispatched epoch of each claim, so it fences a granted epoch that another process has had adopted.
- The model has no results. At a degradation late in a gap, most of a cell's work is finished results, which the first version left to die with it.
  The partner now stores them again under its grant, like a collecting instance. That needs no release, since nothing runs twice.

## What the simulation found

The fault "failure in a gap" degrades, resets and rolls back cells during an announced gap. In 2,400 seeds the ledger adopted 243 handoffs and 371 resumptions.

- The ledger could drop the partner's replica before the claim arrived. The partner then deleted the points of its running instance (3 seeds). A claim now pins its object.
- A dispatched task that had not begun was moved like a running one, and its instance was created before its earliest start (2 seeds). It now returns to the backlog.
- A dispatched job whose reservation had ended before its record arrived never started, while the planner believed it done (1 seed).

An independent test found that no dispatched program with an input started in a gap: the start discarded what was staged, and asked the servers again.

## A grant that is used twice

Ground seed 5014543 committed an output that did not follow the previous one. A cell was reset in a gap and copied version 2/2. It was then rolled back, claimed epoch 2 again, and made another 2/2.
The simulated holders kept both and restored the first. That was an error of the simulation: a real store refuses other content for a stored version, and a real agent compares
the trees with the ledger's before it counts or restores a copy. The simulated cells now do both, and the checker is unchanged.

The refusals have a cost, since the holder keeps the first version and must be replaced. With three usable cells, one of three scripted fleets had not finished after 70 minutes (`reused-grant-blocks-result`).
It seemed that a holder must delete a version that the ledger has never counted, which was too large a change for 0.3.0. But the cause is only that two contents have one name.

| Option | Verdict |
| --- | --- |
| A push replaces a version that the ledger does not count | Not built. The holder's record may lag, so it could replace a counted copy. |
| The source stores the version again under a higher sequence after a refusal | Not built. A result is durable with its sequence, and each refusal costs a transfer. |
| A random first sequence | Not built. The second run could number below the first, whose versions a holder would then keep. |
| An instance under a claim numbers its versions from its task's age in milliseconds | Chosen. A rollback returns the disk, but not the clock. |

The sequence that users see jumps. If the clock is rolled back too, a conflict needs both runs to begin within as many milliseconds as they have versions, and holders refuse it as before.
`TestResultOfAReusedGrantIsAcknowledgedWithoutASpareCell` requires success without any conflict, on three usable cells.
