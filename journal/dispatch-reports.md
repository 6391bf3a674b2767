# What resolves a dispatch, and what a fence ends

**Problem.** Independent tests found eleven ways to lose a handed-off job, a confirmed point or a finished result at a contact. In each, the planner inferred what a cell had done
out of contact: from a timer of 500 ms, from a start time that had not come, from a new boot ID, or from a replica without a known copy. Two rules replace those inferences.

## Only reports resolve a dispatch

A session begins with one `ContactReport`: starts, ends, claims, and the points of fenced instances. A cell is connected only after it, and what the job's own cell reports waits for its partner's (`Planner.resolveDispatch`).

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where the changes travel | In a report that follows the schedule | In the registration. An agent composes one at every attempt in a gap, and a point that it has named must be kept. It also cannot know yet which instances are fenced, so it would list every point on the slow link. |
| Which registrations announce it | All but that of a process with neither a schedule nor a job | Only those of cells with changes. That was built first. In 1 of 1,000 Fleet seeds a registration arrived a gap late, and its cell had taken over a job meanwhile. |
| A source that returns without the instance | The ledger marks the dispatch (`awaits_partner`), and the cell stays unreachable and answers with a release | Holding its registration. A refused agent sends no heartbeats, so a platform of two cells with a dead partner would look silent for 5 hours. Postponing only the fence lets the task be rejected under its old epoch, since every planner path trusts a connected cell. |
| The claim of a partner | Decided at once | Waiting for the source too. Its release is durable, and it may never return. |
| Replacing a partner | Revoke it, and release its replica once the job's cell has acknowledged that | Waiting for the partner too. A source that has reported no release has made no handoff, and one that has restarted waits for the partner anyway. |

The simulation found four mistakes in the first version. The release was created when a record arrived, so the obsolete claim of a rolled-back disk hid it, and the new process started the lost epoch.
And the original process of a cell that a duplicate had replaced released a job whose result it had. A refused claim ran on for a round trip, and deleted the point that it had just reported.
A claim that arrived after its process had died was adopted, and the next process ran the finished job again; no agent now starts a job that the ledger shows as exited.

## A fence ends the right to commit, not the work

`FencedInstance` names both cells, and survives a restore. Until another instance starts, the ledger takes their points and collects their success, which ancestry makes safe.
`Monitor.CompleteTransaction` turns any rejection into a collecting instance while a cell may still report; before, one of about twenty paths did.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Which lost cells are awaited before a rejection | Every one, for 5 minutes from `Cell.lost_at`, also if it is drained | Only those that are lost since a gap. That was built first, and left 11 results of lost cells in 1,000 Fleet seeds. A dead cell and an isolated one look alike. |
| Which are awaited before a restart | Those that are lost since a planned gap, within the bound for a recovery point | Every one. After a loss in contact the ledger knows the job's points, and each restart would wait for minutes. |
| A result on both cells | One delivers it, and the other keeps it as `Dispatch.result_holder` | Deleting the second copy, which lost 4 results in about 1,400 seeds to a second fault. |
| A stage without time to run again | Collects behind its producers, if they collect too | Keeping it while a producer waits to run again. A blocked task without an instance would need a wait of its own. |

An independent test then found a hole between the two rules. A source with an empty disk waited until its partner was lost, and then restarted its job in place or had it rejected, without the record of a fence.
It now releases the task whenever its partner has not reported (`TestWipedCellDoesNotDiscardTheWorkOfAPartnerThatIsBeingReset`).

## Costs

- One report for each session, and one transaction for the starts and ends that it lists.
- A restarted cell is unreachable until its partners have reported or are lost, normally for at most the cell timeout. A silent cell's fence waits likewise.
- A partner's drain waits for contact, and about a second more.
- The task of a dead cell that has no time to run again is rejected 5 minutes later, and so usually after its deadline. It shows `CELL_UNREACHABLE` meanwhile, and the cell cannot be retired.
- After a death in a planned gap, a restart waits for four times the job's run time, at most 5 minutes and half of its slack.

## What remains

Another instance that starts discards the work of the first. That happens when the wait above ends, after a loss in contact, and for a recall in the first 3 s of an unplanned gap.
A cell that registers another disk is taken to have lost the first.

## Checks that changed

A point may now come from the last instance or its grants after their fence, and a collecting instance may be on the partner. The checkers of the simulation, of `history` and of the audit
derive those epochs and cells from the earlier revisions, and still refuse a point once another instance has started. The simulation no longer counts a corrupt result as saved, nor the collection of a later claim as a result given up.
`models/dispatch.pml` has four more mechanisms, each with a variant that fails.
