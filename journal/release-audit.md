# Release audit

The audit was made by a model that wrote none of the product. The built-in checker and its fault runs already
passed, so the question was what they did not cover.

## Method

1. A second harness, [audit/](../audit/README.md), in another language and with no shared code. It sees only what a
   user sees: the JSON API, the command line, and the outputs of real jobs. Each of its 19 checks has a test that
   makes it fail.
2. Reading `consensus`, `shard`, `store`, `checkpoint`, `agent`, `driver`, `sandbox`, the planner's data plane and
   the server's routing against the contracts of etcd/raft, Pebble, renameio and the kernel.
3. A short script for each suspicion from that reading, and for each caveat in the docs.

The harness found two faults by itself (3 and 16 below). The scripts and the reading found the rest. Random faults mostly
retrace what the simulation has covered. The faults were where two features meet: a restore and retention, a
checkpoint call and the run-time limit, a sparse file and a move.

## Promises

| Promise | Source | Checked by |
| --- | --- | --- |
| One current decision with a reason; versions without gaps | P1 | `decisions` |
| An acknowledged task survives a minority's loss, and a full power loss | P1 | `durability` |
| Reads are linearizable; versions are seen in order | P1, API | `real_time_order`, `listings` |
| No server contradicts another | P5 | `agreement` |
| The same request returns the same task; another spec conflicts | API | `idempotency` |
| A watch resumes on any server without gap or reordering | API | `watches` |
| A finished task never changes; a cancellation holds | P1 | `lifecycle` |
| Nothing above the threshold starts unapproved | API | `approvals` |
| No commit overcommits a cell or takes the safety share | P2 | `committed_budgets` |
| Reservations follow a cut within 5 s | P2 | `limit_cuts` |
| Only the current epoch commits; three copies on two platforms | P3 | `epochs` |
| A committed output is never lost or changed | P3, jobs | `output_durability` |
| A job resumes from exactly its acknowledged state; no output repeats or is skipped; inputs arrive intact | P3, jobs | `job_results` |
| No deferral or request for approval stands at the deadline | P4 | `deadlines` |
| A fault costs time, but never fails a healthy job | Jobs, agent | `completion` |
| Each reservation is released once; usage counts each task once | Scheduling | `accounting` |
| Errors have the documented codes | API | `errors` |
| An empty, corrupt or rolled-back disk recovers without an operator | Replication | `recovery` |
| `check-restart` and `drain --wait` say when a disk may go | Operations | Faults that wipe a disk as soon as they do |
| A cut stops real processes without any server; a stalled agent's jobs stop in 3 s | P2, jobs | Script: stopped at once, and after 2.8 s |
| A restore or a forced recovery fences instances, keeps newer checkpoints and expires cursors | Backup | Script |
| A quota holds across shards and a failover | Operations | Script: never above 1,000 W of 1,000 W, sampled each second |
| A CA rotation does not disturb a job | Operations | Script |
| A checkpoint restores holes, modes, times and odd names | Jobs | Script |
| Damaged copies of a 100 MB state, or of a result, are not used | Checkpoint store | Script |
| A full disk on a server or a cell loses nothing | Replication, agent | Script, on a full tmpfs |
| A job sees no descriptor or file of its agent | Jobs | Script, and reading |
| Cells keep only what the ledger lists | Checkpoints | Two runs' disks: 27 of 27 cells had exactly their copies, and no temporary file |

## Findings

The code's authors fixed all but the last, which the final repeat found and the auditor fixed. "Rerun" means that the reproduction was repeated on the fix.

| | Finding | Cause | Fix | Verified |
| --- | --- | --- | --- | --- |
| 1 | After a restore, a shard stayed on one voter for good, and wrote a 194 MB row. An older backup would have exhausted every replica's memory. | A restore adds at least 3.6 million to decision versions, and expiry listed a key for each version. | One prefix for each task, and bounded rows | Rerun |
| 2 | After a restore, a task's history was empty. | The listing stopped at the same gap. | A range scan | Rerun |
| 3 | `check-restart` allowed the loss of a quorum. Wiping each server when it said so destroyed a shard in 2 of 2 runs. | It trusted answers up to 2 s old. | It counts only answers to a new ping. | Rerun, in every later run |
| 4 | The example job of the manual succeeded without its first output if it moved during its first step. | By default, any instant before the first call was a point to resume from. A caveat said so. | Such a job starts again from an empty state. The first fix failed the job instead, which the rerun showed. | Rerun |
| 5 | A 15 s loss of the quorum failed a job that needed 5 s of its declared 12 s. | Waiting for a checkpoint counted as run time. | The job's clock stops during the call. | Rerun |
| 6 | A full disk on a cell failed a healthy job for good. | The injected disk fault never reached a job's own writes. | Such an exit is an interruption. | Rerun |
| 7 | A move killed a job with a 16 MB sparse file, for using 524 MB. | A restore filled the holes inside a chunk. | Holes are kept, and the chunk size follows the data. | Rerun |
| 8 | With four of six cells briefly down, a checkpoint with two copies replaced one with three. Losing those two cells then failed both jobs. | Lost cells lowered the required count. | Not while more than half are lost | Rerun |
| 9 | A shard with one platform acknowledged checkpoints, although the fleet had more. | Copies are counted for each shard, and platforms joined singly. | Platforms join an empty shard in pairs, and jobs with data avoid a shard of one. | Found by reading; a script passes on the fix |
| 10 | A request ID was both `not_found` and `already_exists`. | A pointer had committed, and its task had not. | The owner decides the conflict. Pointers also outlive their deadline by 7 more days. | Rerun; now a check |
| 11 | Jobs inherited the descriptors that their agent had inherited. | No `close_range` | Added | Rerun |
| 12 | Outputs could commit ahead of the state if their caller died during the call. | They were staged before the capture. | The job is held during the call. | Found by reading; a script with an abandoned call passes on the fix |
| 13 | Credentials, revocations and a disk's identity could vanish in a power loss. | renameio syncs the file but not its directory. The chunk store's ancestors were not synced either. | `internal/durable` | Found by reading. The test machines' file system saves renames with any sync, so they cannot show it. |
| 14 | A full disk made a server log 14,000 errors in 70 s. | Pebble retries a flush at once. | A delay | Rerun: 156 lines in a shorter run |
| 15 | Symlinks lost their modification time. | Not restored | Restored | Rerun |
| 16 | An agent panicked when it woke from a pause that had outlasted its fencing. Any failed or cancelled start of an exec job did that. | The driver returned a nil pointer inside a non-nil interface, and the agent stopped it. | edc5874. Its message also names an invalid `UMBRA_CHECKPOINTS`, but the API refuses that earlier. | A test that fails without the fix, and the same seed again |

Smaller ones: a stray trace file in the repository, and a systemd unit that claimed the sandbox uses control groups.

No mismatch with etcd/raft's storage contract, or with Pebble's flush and ingestion rules, was found.

## Changes to fault tests

Every change to the built-in checker, the fault runs and the simulation's checks was read.

| Commit | Change | Judgement |
| --- | --- | --- |
| f53e34e | Judges a lost checkpoint against the injected faults | Stricter |
| 471684f, 1639406 | More rules in the simulation | Stricter |
| 849f66e | Counts a transaction from the end of its millisecond | As strict: shedding has 1 ms less |
| c096a87 | A stalled leader must be replaced in 1.4 s, not 4 s | Stricter |
| 8fee7e5 | Corruption of a platform now comes 5 s after a rollback, not during it | The old timing could destroy all three copies, which no promise covers. The corruption no longer overlaps the full and the slow disk. |
| 8fee7e5 | Four of the eight fault runs need `-faults.long`, and fewer clusters run at once | The same checks, but the default test run and CI cover less |
| 1125b91 | After failing on a starved machine, an evacuation may send 4.2 times its state, not 1.5, and three cases no longer wait for their jobs to succeed | **Looser.** A test in virtual time asserts the exact rule for pre-copies. |
| 1dcc38a | A job's run time may be measured on the ledger's clock | As strict while `ledger_time` holds, and unchanged on one machine |

The audit changed one of its own checks. After fix 10, a submission with *another* spec may get the documented
`failed_precondition`. One with the task's own spec still must not.

## Runs

Each run has about 25 submissions a second, more than its fleet has power for, with racing retries, cancellations
and approvals, two watchers, and 15 canary jobs at a time, 9 of them real programs.

| Commit | Servers, shards | Faults | Calls | Tasks | Moves | Outputs | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c5c545c | 3, 1 | 24 | 22,491 | 5,074 | 314 | 2,940 | 0 |
| c5c545c | 5, 2 | 24 | 22,246 | 5,067 | 153 | 2,929 | 0 |
| 5396512 | 3, 2 | 7, overlapping | 8,688 | 1,958 | 609 | 1,166 | 0 |
| 5625795, not root | 5, 3 | 28 | 28,458 | 6,373 | 328 | 3,833 | 0, after the change of the check above |
| 382b45c | 3, 1 | 28 | 31,725 | 7,216 | 703 | 3,978 | 0 |
| 382b45c | 5, 2 | 28 | 27,402 | 6,134 | 471 | 3,717 | 0 |
| 382b45c, 12 machines | 3, 1 | Below | 24,243 | 5,530 | 1 | 2,770 | 0 |
| 382b45c, 12 machines | 5, 2 | Below | 24,103 | 5,439 | 0 | 3,060 | 0 |
| d658e12 | 3, 1 | 28 | 31,345 | 7,006 | 861 | 3,969 | 0 |
| d658e12 | 5, 2 | 17 | 18,064 | 3,991 | 38 | 2,420 | 1: finding 16 |
| d658e12, 12 machines | 3, 1 | Below, and drains | 19,792 | 4,384 | 763 | 1,985 | 0 |
| d658e12, 12 machines | 5, 2 | Below, and drains | 19,534 | 4,394 | 320 | 2,270 | 0 |
| edc5874 | 3, 1 | 28 | 31,215 | 6,946 | 1,048 | 3,896 | 0 |
| edc5874 | 5, 2 | 28 | 31,699 | 7,095 | 625 | 4,187 | 0 |

On separate machines, each platform was one machine, and both clusters ran at once. The faults were power losses that
drop unsynced writes (of one server, one platform, all platforms, and twice of all servers and platforms), partitions in both
directions and in one, a clock an hour ahead, a wiped platform and a wiped server. Seven deferrals outlasted their
deadlines while all servers were off, and were rejected within 1 s of the servers' restart, as the guarantees allow.
Those runs were not repeated after fix 16.

Two more runs on c5c545c ended at finding 3, and three shorter ones that passed are omitted. In one run on 5396512, two paused agents died of SIGHUP at the moment
at which the shell that had started the run exited, and so `recovery` failed; its other checks passed. The product
sends no SIGHUP, and it did not recur once runs had their own session. The sender was not identified.

## Open

- A job that is not crash-safe, sets no `UMBRA_CHECKPOINTS`, moves before its first call, and then exits without
  ever calling cannot be told from an unmodified program. It can succeed without its output. Set `explicit`.
- On a shard with two platforms, a silent one delays the other's commits for up to 15 minutes.
- If at most half of a very small shard's cells are lost, a checkpoint can have two copies.
- An interrupted submission can tie its request ID to one shard.
- The mode of the state directory itself, and times after 2262, are not restored.
- A chunk that a state of over 64 MiB shares with its previous version is verified by the scrub and on each read,
  but not by each checkpoint.

The docs state all but the first.

## Not checked

- Metered draw and heat, orbits, forecasts and ramps. Only the built-in checker sees them.
- Fleets of over 27 cells, states of over 100 MB, overload, and retention over real days.
- gRPC clients, `SubmitTasks`, the dashboard, and roles and tokens beyond reading the access table. gRPC's own
  source was not read.
- The sandbox against a hostile job. It was only read, and used as an ordinary job would.
- Torn writes below 4 KiB, and file systems that reorder renames.
