# Release audit

The last run audited the code of 8cccaca, on 12 machines with real power loss. All 30 checks passed in three configurations.
It was short: 135 s. The longer run before it, on 1b4c312, found fault 26, which 8cccaca fixes, and one
metered excess on a cell without its sensor, which is [open](#open).

The audit had two rounds. Each was made by a model that wrote none of the product. The built-in checker and its fault
runs already passed, so the question was what they did not cover.

## Method

1. A second harness, [audit/](../audit/README.md), in another language and with no shared code. It sees only what a
   user sees: the API, the command line, the simulator's meters, and the outputs of real jobs. Each of its 30 checks has
   a test that makes it fail. The second round added meters, forecasts, quotas, floods, filtered watches, slot moves,
   key rotation, jobs' limits, 640 cells on orbits, and gRPC through the Go client.
2. Reading the code against the contracts of its libraries and the kernel;
   [library-assumptions.md](library-assumptions.md) has each verdict.
3. Reading the commits to the ledger, the log, the store, routing, the chunk store and the sandbox as they landed, and every
   line that was removed from the checkers and the fault runs.
4. A script or a test for each suspicion.

The harness found four faults by itself (3, 16, 25 and 26). Reading found the rest. Random faults mostly retrace what the
simulation has covered. The faults were where two features meet, or where two documented limits multiply: 10,000 outputs
a commit and 512 tasks a cell are each fine, and together exceeded a log entry.

## Promises

| Promise | Source | Checked by |
| --- | --- | --- |
| One current decision with a reason; versions without gaps | P1 | `decisions` |
| An acknowledged task survives a minority's loss, and a full power loss | P1 | `durability` |
| Reads are linearizable; versions are seen in order | P1, API | `real_time_order`, `listings`, `operator_writes` |
| No server contradicts another | P5 | `agreement`, `watcher_agreement` |
| The same request returns the same task, in any form and after its slot moves; another spec conflicts | API | `idempotency`, `durability` |
| A watch resumes on any server without gap or reordering | API | `watches`, `selective_watches` |
| A finished task never changes; a cancellation holds | P1 | `lifecycle` |
| Nothing above the threshold starts unapproved | API | `approvals` |
| No commit overcommits a cell, now or in its forecast, or takes the safety share | P2 | `committed_budgets` |
| Reservations follow a cut or a ramp of power or heat within 5 s, also in a flood | P2 | `limit_cuts` |
| A forecast reaches the ledger before its change | Telemetry | `forecasts` |
| Metered draw and heat follow within 5 s | P2 | `metered_loads` |
| A cut stops real programs without any server, and with their agent paused | P2, jobs | `suspensions` |
| A job runs on its platforms, from its earliest start, within its bounds on power | Scheduling | `grants` |
| A tenant's quota, and the default one, hold over all shards | Scheduling | `quotas`, for running power |
| A flood does not take the others' answers, and ends without a trace | Design, API | `overload` |
| Only the current epoch commits; three copies on two platforms | P3 | `epochs` |
| A committed output is never lost or changed | P3, jobs | `output_durability` |
| A job resumes from exactly its acknowledged state; no output repeats or is skipped; inputs arrive intact | P3, jobs | `job_results` |
| A job over its memory or its state fails, and says why | Jobs | `job_limits` |
| No deferral or request for approval stands at the deadline | P4 | `deadlines` |
| A fault costs time, but never fails a healthy job | Jobs, agent | `completion` |
| Each reservation is released once; usage counts each task once | Scheduling | `accounting` |
| A revocation and a key's retirement hold on every server; a tenant lists no other's tasks | Security | `access` |
| Errors have the documented codes | API | `errors` |
| An empty, corrupt or rolled-back disk recovers without an operator; every request ID gets an answer again | Replication | `recovery` |
| `check-restart` and `drain --wait` say when a disk may go | Operations | Faults that wipe a disk as soon as they do |
| A restore fences instances and keeps newer checkpoints | Backup | Script: 24 of 24 jobs finished with intact outputs, on two shards whose slots moved before and after the backup |
| Deduplication holds in a large store | P1 | Script: 1,200,000 requests, each sent twice, through a kill, a wipe, a slot move and a restart of all servers; none lost or repeated |
| A large state moves intact | Checkpoints | Script: 600 MB, twice, in parts |
| Throttling changes no signal or exit status | Jobs | Script |
| A forced recovery; a CA rotation; holes, modes and odd names; damaged copies; full disks; a job's view of its agent; no leftover on cells | Various | Scripts of the first round, not repeated |

## Findings of the second round

The code's authors fixed 17 to 25. The auditor proposed the fix of 26, so its check is not independent. 18 to 20 and 23 were in commits of the same day; the others had passed the first round.

| | Finding | Cause | Fix | Verified |
| --- | --- | --- | --- | --- |
| 17 | A job with a Latin-1 name in a dangling link among its outputs ended every session of its agent for good, and stopped the saving of exits. | The name was in an error's text, and protobuf encodes only UTF-8. | d856c70 | Rerun |
| 18 | After a slot move, 32 of 100 request IDs were `unavailable` for good. | A pointer without a task was not imported to its own owner, which then pointed back. | 23bcae5: an ID's owner never changes. | Rerun; now a check |
| 19 | Followers with over 16 MiB of unapplied entries panicked when their leader died. | A budget let `Storage.Entries` return nothing, which Raft's campaign does not accept. | 5434def | Its author's test, which panics without the fix |
| 20 | A retried call could merge two responses, and a task's bytes depended on map order. | Generated codecs neither reset nor sort. | 7bc1958 | Read |
| 21 | **P2 was violated.** 22 jobs that had each committed 10,000 outputs made their cell's cut a transaction of 72 MB. It never committed, and each leader's replica failed in turn. | Every revision repeated the checkpoint's list of outputs. | dd53a07: a checkpoint lists 64, and reports are batched by size. | Rerun |
| 22 | A `SubmitTasks` stream hung if its token was revoked before an answer. | The handler stayed in `Recv`. | d41157d | Found and verified by reading |
| 23 | A request with too many fields was `internal` over gRPC. | grpc-go replaces a codec's error. | 99bd3a4 | Found and verified by reading |
| 24 | The agent of a cell with 125,000 copies could never reconnect, and the cell stayed ready. | Its schedule was one message of 81 MB. | 650356c | Rerun |
| 25 | A tenant held 963 W of its 900 W for 1.5 s. | A job that moved without a reservation on its source was not counted. | f4925a0 | The check now counts moves, and passes with the same seed and in every later run. |
| 26 | Six healthy jobs with data could never commit, and failed 10 minutes after their deadline. | They were accepted when only one platform had reconnected after a power loss. Each got four replicas there, and repair never added a fifth. | 8cccaca: repair adds a replica that adds a platform. | A test that fails without the fix, and the final run |

Wrong guesses: a maximal spec does not overflow an entry, because a whole spec is limited to 64 KiB. A hedged `DrainCell` on a
paused server did not take effect after the later `RestoreCell`, in 16 tries. The drafting of cuts on several goroutines showed no
data race in a run under the race detector.

## Findings of the first round

The code's authors fixed all but the last, which the auditor fixed. "Rerun" means that the reproduction was repeated on the fix.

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

## Changes to fault tests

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
| 6c0c215 and before | Replaces 1125b91. With `-faults.long` the six cases are the original ones. By default they wait up to 120 s, require every job to succeed after a move for the evacuation, and check the 1.5 times in virtual time. | As strict. The first replacement was not: it had no time limit anywhere, and a second cause of moves. |
| 6da8e5b | The test of slow agents exchanged 50 ms for 20 ms | Looser. Once restored, the 50 ms case failed (0.987), and the planner was fixed. |
| a718c9f | A job that wakes itself must stay stopped, not be killed | Stricter |
| dd53a07 | `output_mismatch` compares the count and the last 64 outputs | As strict for all that the ledger holds |
| d2db1fb | A job's run time may be measured by its cell | As strict in what it proves. It followed a failing run with skewed clocks. |
| 59313c8 | With `--config`, a reservation may precede a limit's rise by 100 ms | Looser by that much, after a failing run with skewed clocks. Cuts and meters are unchanged. |
| d0fda6e | Every short fault run is in the default suite again | Stricter |

The first round changed one of its own checks. After fix 10, a submission with *another* spec may get the documented
`failed_precondition`. One with the task's own spec still must not. The second round loosened none after a failure.

## Runs of the second round

A run has about 30 submissions a second, or about 75 on 640 cells, with racing retries, cancellations and approvals, three watchers of
everything and four with filters, and 15 canary jobs at a time, 9 of them real programs. Early runs had fewer checks.

| Commit | Servers, shards | Faults | Calls | Tasks | Moves | Outputs | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9ded012 | 5, 2 | 36 | 45,699 | 12,227 | 484 | 5,991 | 0 |
| c1670e4, 640 cells | 3, 2 | 8 | 27,857 | 10,701 | 136 | 2,415 | 0 |
| d41157d | 3, 1 | 40 | 58,096 | 15,646 | 1,288 | 4,320 | 0 |
| 0e9560d | 5, 3 | 40 | 51,758 | 13,884 | 446 | 7,263 | 1: finding 25 |
| f2e5771, race detector | 3, 2 | 8 | 14,344 | 3,877 | 33 | 1,267 | 0, and no race |
| b1814f6, race detector | 3, 1 | 8 | 12,867 | 3,448 | 64 | 807 | 0, and no race |
| 778d66d | 3, 1 | 40 | 59,520 | 15,756 | 836 | 4,034 | 0 |
| 778d66d | 5, 3 | 40 | 53,376 | 14,421 | 457 | 6,740 | 0 |

Three short runs that passed, and a trial of the scripts for separate machines, are omitted.

### On separate machines

Three Umbra clusters ran at once on 12 machines: five for servers, six for platforms and one for the clients. Drains, degraded cells,
floods, ramps, forecasts and slot moves ran between the faults.

- **1b4c312, 300 s.** Power loss of one, two and all servers, of one and all platforms, and of everything. Two-way and one-way partitions of
  servers, a partitioned platform, a clock one hour ahead, a wiped server, a wiped platform, and a disk at 20 IOPS.
- **8cccaca, 135 s.** It was built as 1b4c312 with the fix, before that landed. Power loss of one server, of everything, and twice of all
  platforms, once with one machine returning 2 s early to provoke fault 26. Two-way and one-way partitions of servers, a wiped server and a wiped platform.

| Commit | Servers, shards | Calls | Tasks | Moves | Outputs | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1b4c312 | 3, 1 | 44,948 | 12,177 | 765 | 2,697 | 0 |
| 1b4c312 | 5, 2 | 44,870 | 12,180 | 458 | 4,899 | 0 |
| 1b4c312, 640 cells | 5, 4 | 94,286 | 37,160 | 1,652 | 6,571 | 13: finding 26 (6 `completion`, 6 `accounting`), and 1 `metered_loads` |
| 8cccaca | 3, 1 | 19,829 | 5,403 | 551 | 1,171 | 0 |
| 8cccaca | 5, 2 | 19,871 | 5,524 | 380 | 1,882 | 0 |
| 8cccaca, 640 cells | 5, 4 | 42,660 | 16,936 | 750 | 2,660 | 0 |

In the first run on 640 cells, nine deferrals passed their deadline during recorded outages, which P4 allows.


## Runs of the first round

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

- A cell without its sensor can break P2 for real draw. One was cut off from it for 18 s, during a cut to 1,000 W. It fell back to half
  its last budget, as documented, and metered 1,050 W when it reattached. The final run did not repeat that partition.
- An agent that gets no CPU time for over 5 s can break P2. In a scenario run at a load average of 640, one cell's meter kept its
  last draw for 4.6 s, and the agent granted its old power for 0.4 s when it woke. The guarantees now state the condition. In
  that run the built-in checker also reported three `stale_commit`; their exit events had been lost with the sensor's stream.
- Cancelling a hedged or forwarded attempt races with its execution, so an operator's call might take effect a second time,
  after a later one. It was never observed: `operator_writes` looks for it in every run.
- A job that is not crash-safe, and whose command, environment and program do not name the job socket, counts as crash-safe.
  Set `UMBRA_CHECKPOINTS=explicit`.
- On a shard with two platforms, a silent one delays the other's commits for up to 15 minutes.
- If at most half of a very small shard's cells are lost, a checkpoint can have two copies.
- An interrupted submission can tie its request ID to one shard.
- The mode of the state directory itself, and times after 2262, are not restored.
- A chunk that a state of over 64 MiB shares with its previous version is verified by the scrub and on each read,
  but not by each checkpoint.

## Not exercised

- On 8cccaca: the local runs of 40 faults, last made on 778d66d; the loss of two servers, the partitioned platform, the clock jump and the slow disk,
  last run on 1b4c312.
- The benchmarks. The audit repeated no performance figure.
- Fleets of over 640 cells, states of over 600 MB, and retention over real days. The flood repeats few request IDs, so it loads
  the queues, not the store.
- Slots that move to a shard which was added with its own cells. The audit moves them between existing shards.
- Quotas other than running power; fair shares and goodput, which are targets, not promises.
- The cgroup limit, the systemd units, the dashboard, the Python client, and a restore onto other hosts.
- The sandbox against a hostile job. It was read, and used as an ordinary or a greedy job would.
- Torn writes below 4 KiB, failing syncs, and file systems that reorder renames.
