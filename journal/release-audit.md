# Release audit

**The final product commit is 68130d2.** On it, all 38 checks passed in three configurations on 12 machines with real power loss. That
run was short: 110 s, with some of the faults. 382,000 tasks of `audit/bulk` also survived two power losses of every server.

The full runs were on 2b14e75, which lacks only 68130d2's change of planning policy. They found no violation of P1 to P5.
One check fails there: a shard that has just been added refused two submissions with a retryable error. That is [open](#open).

| Commit | Run | Servers, shards | Calls | Tasks | Moves | Outputs | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 68130d2 | 12 machines, 110 s | 3, 1 | 13,853 | 3,696 | 275 | 1,402 | 0 |
| 68130d2 | 12 machines, 110 s | 5, 2 | 13,327 | 3,611 | 222 | 1,396 | 0 |
| 68130d2 | 12 machines, 110 s, 640 cells | 5, 4 | 21,178 | 7,884 | 736 | 1,443 | 0 |
| 2b14e75 | 12 machines, 335 s | 3, 1 | 40,643 | 11,271 | 803 | 3,721 | 0 |
| 2b14e75 | 12 machines, 335 s | 5, 2 | 38,829 | 10,786 | 600 | 4,157 | 0 |
| 2b14e75 | 12 machines, 335 s, 640 cells | 5, 4 | 55,323 | 20,529 | 1,269 | 4,271 | 0 |
| 2b14e75 | 51 faults | 3, 1 | 107,468 | 27,731 | 1,224 | 9,639 | **2** `overload`: finding 33 |
| 9da2aeb | 12 machines, 335 s | All three | 128,564 | 40,817 | 2,562 | 12,148 | 0 |
| 9da2aeb | 51 faults | 3, 1 | 105,722 | 27,428 | 977 | 8,544 | 0 |
| 9da2aeb | 51 faults | 5, 2 | 107,488 | 28,009 | 970 | 12,267 | 0 |
| 9da2aeb | 9 faults, 640 cells | 3, 2 | 21,970 | 6,544 | 541 | 6,589 | 0 |
| 18c4136 | 51 faults | 3, 1 | 107,530 | 28,400 | 1,099 | 7,470 | **3**: finding 33 |
| 18c4136 | 51 faults | 5, 2 | 100,552 | 26,245 | 783 | 11,980 | 0 |
| 18c4136 | 43 faults, 640 cells | 3, 2 | 121,112 | 39,819 | 1,834 | 33,755 | **3** `errors`: the harness |

- **A run with a count of faults** is `audit/main.py` on one machine of 8 cores, with the seeds 201 to 203. Its faults add up to two shards.
- **335 s on 12 machines:** five for servers, six for platforms and one for the clients and simulators, with three Umbra clusters at once.
  Power loss of one, two and all servers, of one and all platform machines, and of both together. Two-way and one-way partitions; a platform cut off
  from everything, and from its sensor alone; a wiped server and platform; clocks an hour ahead and behind; a disk at 20 IOPS; full disks;
  pauses; a delay of 1.2 s; lost, duplicated and reordered packets. Cuts, ramps, drains, floods and slot moves ran throughout.
- **110 s** had the power loss of everything and of one server, three partitions, a clock ahead, a paused server, and a wiped server and platform.
- **`--restore`** finished 30 of 30 jobs with intact outputs on each of 2b14e75, 9da2aeb and 18c4136.
- The three `errors` are watchers that learned late of their token's retirement, because Python read 640 cells' commits up to four minutes behind.
  The last commit that each had received precedes the end of the rotation. The check is unchanged.

## Open

- A new shard refuses a tenant that has a quota with `resource_exhausted` until its share arrives, which takes about a second. It is
  documented and safe to retry. `overload` reports it, so `add_shard_with_cells` fails in some runs.
- `missing_copy_count` counts only copies for which a cell has been chosen. It does not count undetected corruption, or a dead cell before it is fenced.
- An interrupted submission can tie its request ID to one shard.
- [job-defaults.md](job-defaults.md) keeps these by design: on two
  platforms, a silent one delays the other's commits; a very small shard can acknowledge two copies; unchanged chunks of a large state are
  verified by the scrub and on each read, but not by each checkpoint; times after 2262 are not restored.

## Not exercised

- On 68130d2: the runs of 51 faults, the restore, and the other faults of the 335 s run. No run is known to have made the planner a second late,
  which is when that commit takes effect.
- The benchmarks. The audit repeated no performance figure.
- Fleets of over 640 cells, states of over 2 MB in this round of the audit, and retention over real days.
- A restore across real machines: `--restore` uses new names and addresses on one.
- A rolling upgrade between two builds, and a destroyed machine. Wiped disks stood in for the latter.
- Quotas on critical power and storage, the history limit and the receive budget; fair shares and goodput, which are targets, not promises.
- The cgroup limit, the systemd units and the dashboard.
- The sandbox against a hostile job. It was read, and used as an ordinary or a greedy job would.
- Torn writes below 4 KiB, failing syncs, and file systems that reorder renames.
- `audit/bulk` has no test that makes it fail, and does not confirm that the store ingested files.

## Method

The audit had three rounds. Each was made by a model that wrote none of the product. The built-in checker and its fault
runs already passed, so the question was what they did not cover.

1. A second harness, [audit/](../audit/README.md), whose checks share no code with the product. It sees only what a
   user sees: the API, the command line, the simulator's meters, and the outputs of real jobs. Each of its 38 checks has
   a test that makes it fail. The third round added 8 checks and 11 faults, a proxy for the sensor's and an operator's links,
   the Python client, a restore and a bulk load.
2. Reading the code against the contracts of its libraries and the kernel;
   [library-assumptions.md](library-assumptions.md) has each verdict.
3. Reading the commits to the core packages as they were merged, and the lines that they removed from tests and checkers.
4. A script or a fault for each suspicion.

Random faults mostly retrace what the simulation has covered. The faults were where two features meet, or where two
documented limits multiply: 10,000 outputs a commit and 512 tasks a cell are each fine, and together exceeded a log entry.

## Promises

| Promise | Source | Checked by |
| --- | --- | --- |
| One current decision with a reason; versions without gaps | P1 | `decisions` |
| An acknowledged task survives a minority's loss, and a full power loss | P1 | `durability` |
| Reads are linearizable; versions are seen in order | P1, API | `real_time_order`, `listings`, `operator_writes` |
| No server contradicts another | P5 | `agreement`, `watcher_agreement` |
| The same request returns the same task, in any form and after its slot moves; another spec conflicts | API | `idempotency`, `durability` |
| A watch resumes on any server without gap or reordering | API | `watches` (JSON, Go and Python clients), `selective_watches` |
| A finished task never changes; a cancellation holds | P1 | `lifecycle` |
| Nothing above the threshold starts unapproved | API | `approvals` |
| A reason has its quantities, a deferral its window, and an acceptance its changes | Design | `decision_contents` |
| One shard decides a task; ledger time never decreases | P5, design | `shard_order` |
| A job first starts under an accepting decision, on a ready cell, and not during a pause | Design, operations | `starts` |
| A malformed request names its field, an impossible one is rejected, and a plan commits nothing | Interface | `validation` |
| Request IDs are compared exactly | Interface | Every check, on IDs that differ only in case, normalization, a space or a NUL |
| Stale telemetry holds a cell to 65% | Telemetry | `stale_telemetry` |
| Storage and job slots are budgets | Design | `cell_capacity`; no run filled either |
| No commit overcommits a cell, now or in its forecast, or takes the safety share | P2 | `committed_budgets` |
| The ledger's limits and reservations follow a cut or a ramp of power or heat within 5 s, also in a flood | P2 | `limit_cuts` |
| A forecast reaches the ledger before its change | Telemetry | `forecasts` |
| Metered draw and heat follow within 5 s | P2 | `metered_loads` |
| A cut stops real programs without any server or sensor, and with their agent paused | P2, jobs | `suspensions` |
| A job runs on its platforms, from its earliest start, within its bounds on power | Scheduling | `grants` |
| A tenant's quota, and the default one, hold over all shards | Scheduling | `quotas`, for power, energy and live tasks |
| A flood does not take the others' answers, and ends without a trace | Design, API | `overload` |
| Only the current epoch commits; three copies on two platforms | P3 | `epochs` |
| An instance starts once, on the cell of its epoch; its events outlive a broken sensor stream | P3 | `instances` |
| A failing minority of servers restarts no job | Guarantees | `restarts`, on one machine only |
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
| A restore fences instances and keeps newer checkpoints | Backup | `--restore`, onto new names and addresses |
| Deduplication holds in a large store | P1 | `audit/bulk` |
| A large state moves intact | Checkpoints | Script of the second round, not repeated: 600 MB, twice, in parts |
| Throttling changes no signal or exit status | Jobs | Script of the second round, not repeated |
| A forced recovery; a CA rotation; holes, modes and odd names; damaged copies; full disks; a job's view of its agent; no leftover on cells | Various | Scripts of the first round, not repeated |

## Findings of the third round

The second round left four findings open. Each now has a fault that provokes it. All four fail on f248feb, and pass from the fix on.

| Fault | On f248feb | Fix |
| --- | --- | --- |
| `cut_without_sensors_or_servers` | 140 W metered under a limit of 100 W, and two programs ran | 2879106 |
| `resume_agents_with_stale_readings` | Three programs ran over 5 s into a cut | 2879106 |
| `break_sensor_streams` | 79 jobs lost the event of their start or exit | 2879106 |
| `delay_operator_calls` | A delayed `DrainCell` undid the later `RestoreCell`, in 1 of 9 trials | 480ee45 |

Two milder faults, `cut_with_failing_sensors` and `pause_agents_across_cut`, pass on f248feb too. A paused server had never shown the
delayed call. A slow link does, because it delivers the request well before its cancellation.

The code's authors made all fixes below. 28, 31 and 32 were in commits of the same day; the others had passed two rounds.

| | Finding | Cause | Fix | Verified |
| --- | --- | --- | --- | --- |
| 27 | Two tasks started during `cluster pause`. | The start of a booked task did not consult the policy. | 484e6ee | `starts` |
| 28 | In a rolling upgrade, an operator's call could still take effect twice. | Its ID hashed the output of protojson, which differs between builds on purpose. | 7e445f5 | Found and verified by reading |
| 29 | **P2 was violated.** On seven platforms a heat limit went back from 760 W to 1,900 W, and up to 1,890 W were reserved, until the next publication. | A leader kept the limits that it had damped for an oscillation. It led again 40 s later, and committed them over newer ones. | 78ee471; 0f1478a adds the simulation's rule | `cut_between_leaderships`: 117 violations, then none |
| 30 | Nothing told an operator that repair was unfinished. Four outputs were lost when two holders were wiped and the third was corrupted 13 s later. | No count of missing copies; repair in order of ID; `unavailable` for lost data | f9d8ae3 | The audit waits for that count. The order and `data_loss` were read. |
| 31 | The race detector reported 730 races in two servers. | Prefaulting added 0 to words that were in use. | 30e1478 does that in assembly, which the detector does not see | Read. That run had no other race. |
| 32 | With two of five servers paused, cells were fenced and their jobs restarted. | An agent's timeouts grew with each silent server, past the cell timeout. | 83085b1 | `restarts`, predicted by reading |
| 33 | A new shard refused tenants far below their quota, and one held 13 live tasks of 12. | A shard's share of a quota was at least 1, and started at 1. | 138b6c2 ends the excess; 18c4136 and 0e6a0a7 shorten the refusals | `quotas` passes. The refusals are [open](#open). |

The loss in 30 is outside P3's condition, since all three copies were destroyed. That repair was still running is inferred: the
third holder's drain took another 37 s.

### Changes to tests

No checker rule was loosened from f248feb to 68130d2.

| Commit | Change | Judgement |
| --- | --- | --- |
| c12025a, 891be93, 6ce1c67, 5555994 | The agent, runner and simulation tests that were adapted between the first two rounds | As strict or stricter |
| 3bcbe22, 83085b1 | The tests of an agent's backoff follow its new design | As strict for that design |
| 91bcc94, 55b33b9, 0f1478a | New faults and rules in the simulation. Entries of a history that a forced recovery abandoned are not compared. | Stricter |
| 22a2e93 | Two store tests of the same day run half as many rounds | The same assertions, less coverage |
| 1be7a5a, 9da2aeb | The simulator dates the limits that it missed, and meters transfer heat over exactly the last second | The meter changed, 9da2aeb after a finding of 0.5 W. Its window and resolution did not, and the agent was fixed too. |
| 3639f40 | After a failed fault run, the Go client bounds its waiting calls only while another shard answers | The product was fixed. The bound's test keeps its assertion, and the opposite case has one. |
| 065f99d, c4cc617 | The mutation `cursor-expiry` removes both of two checks, and `submission-gate` is caught by a unit test | The first is as strict. The second is **weaker**: the overload test now passes without the gate. |
| 9c43630 | The compatibility test uploads its artifact earlier | The same assertions |

The auditor changed its own harness six times after a failure. No second model reviewed these changes.

| Failure | Change |
| --- | --- |
| Finding 30 | The next fault waits for repair. |
| A conflict for the same spec | The harness had changed that spec when it added a platform. |
| A refused token in the Python client | The harness had retired its key. Only that token's refusal is expected. |
| 11 jobs `FAILED` after a restore | They had ended after the backup, as documented, during 45 s of reads. Those are now concurrent. |
| A task of 5,000 W needed approval | A new cell's capacity was still unknown. That probe stops once cells are added. |
| `restarts` counted a job's own retry | It counts only `CELL_LOST`. |

### Earlier runs

| Commit | Setup | Calls | Tasks | Violations |
| --- | --- | --- | --- | --- |
| f248feb | 12 machines, three clusters | 187,186 | 59,916 | 68: finding 29 |
| A commit that was later rebased | One machine, twice 49 faults | 148,045 | 38,651 | 4: finding 30; 1: the harness |
| 59ceea9 | 12 machines, three clusters | 162,523 | 52,073 | 0 |
| b13e50a | Race detector, 10 faults | 16,454 | 4,658 | 0, and finding 31 |
| 7b73258, f43fa70 | One machine, twice 51 faults | 217,266 | 56,678 | 3: finding 33; 2: the harness |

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
| 13 | Credentials, revocations and a disk's identity could vanish in a power loss. | renameio syncs the file but not its directory. The chunk store's ancestors were not synced either. | `internal/base/durable` | Found by reading. The test machines' file system saves renames with any sync, so they cannot show it. |
| 14 | A full disk made a server log 14,000 errors in 70 s. | Pebble retries a flush at once. | A delay | Rerun: 156 lines in a shorter run |
| 15 | Symlinks lost their modification time. | Not restored | Restored | Rerun |
| 16 | An agent panicked when it woke from a pause that had outlasted its fencing. Any failed or cancelled start of an exec job did that. | The driver returned a nil pointer inside a non-nil interface, and the agent stopped it. | edc5874. Its message also names an invalid `UMBRA_CHECKPOINTS`, but the API refuses that earlier. | A test that fails without the fix, and the same seed again |

Smaller ones: a stray trace file in the repository, and a systemd unit that claimed the sandbox uses control groups.

## Changes to fault tests in the first two rounds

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
- **8cccaca, 135 s.** It was built as 1b4c312 with the fix, before that was merged. Power loss of one server, of everything, and twice of all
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
