# The design review before 0.2.0

## Method

The files that had changed most since 0.1.0 were read in `planner`, `ledger`, `server`, `shard`, `store`, `cluster`, `agent`, `checkpoint`, `driver`,
`client`, `cmd/umbra` and the harnesses. `consensus`, `timeline`, `scenario`, `history`, `simulator`, the dashboard, the Python code and the tests were not.
The first and the fourth bug below were reproduced in the planner, and the others were found by reading. Nothing ran on a cluster.

The review found no way to lose confirmed data. Most bugs had one root: updates and requeues had made specs and lifecycles mutable, and older code assumed that they were not.

## Bugs

| Bug | Fix, by its commit's subject |
| --- | --- |
| A requeued task kept its start time, so it outranked higher priorities, and started during a pause and without an approval | Admit a requeued task like a new one, and follow amended specs and rewinds |
| During an upgrade, an explicit checkpoint mode and a stop signal were accepted and could be ignored | Refuse a stop signal and explicit mode while a node of 0.1.0 could ignore them |
| A later deadline did not postpone the engine's deadline guard | Let process mode follow an updated deadline |
| An updated deadline leaked counts of exit batches, and a rewind left the wait for a reset cell at the wrong time | The first commit above |
| Unpacked inputs took storage that nothing had reserved | Charge unpacked images and directories to the cell's storage |
| A maintenance window was checked against the server's clock | Check a maintenance window against ledger time |
| A watch that read older revisions of a large spec from disk showed them with an updated deadline | Show each revision of a watched task with the deadline that it had |
| `PlanTask` and rejected tasks lowered the spare storage that decides the default mode | Count only admitted tasks against the storage of the default mode |
| The mark that no holder could take a job outlived the cell's evacuation | Forget that no holder could take a job when its evacuation ends |

## Design

| Point | Result |
| --- | --- |
| Four services embedded the whole server | Each now has the parts that it uses |
| Hand-written copies drop new and unknown fields | Those of the recovery state now copy the message. Tests check the others, which are on the submit path, against their messages; they still drop unknown fields. |
| Compatibility code had no removal list | [Stored formats](../docs/formats.md#code-for-release-010) has one |
| The planner's comment denied its floating point | The comment is corrected. A seed may give other decisions on another architecture. |
| Logic written twice: the guards of a run, Zipf tables, a keyed semaphore, signals, the declarations of commands | Each is written once |
| Small files that continued another file's job | Merged. A first pass merged further files to save their import lines, and was undone, because those had jobs of their own. |
| Metaphors and bare verbs in names | Most are renamed |
| Three decisions had no entry | [upgrade-gate](upgrade-gate.md), [unsaved-logs](unsaved-logs.md) and [quota-preemption](quota-preemption.md) |

Tools found little else to delete: no unreachable function, and no repeated run of more than eight lines outside the declarations of commands.

## Left as it is

- `HasLostReservation` reads scheduling state from a decision's reason, so an update of a preempted task erases its precedence.
- `Planner.finishedTasks`, `Committer.Audit` and `Committer.CallRecord` pass arguments through fields.
- `cancellation.CompleteTransaction` relies on the order of a transaction's tasks, which only a comment states.
- `exec.instance` branches on process mode throughout, instead of having two implementations.
- A client learns a leader in four ways, and limits are smoothed in five. Each has a reason; do not add another.
- `server/routes.go`, `planner/occupancy.go`, `agent/workspace.go` and `planner/replication/repair.go` each have more than one job.
- `REFUSAL_WRONG_STATE` has many causes, and "pipeline", "image", "pin" and "plan" each have several meanings.
- The mailbox of process mode and the pre-capture of a running job's state have no entry of their own.
