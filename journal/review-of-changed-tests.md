# Review of the tests that the correctness fixes changed

A reviewer who wrote none of the fixes read each line that the commits after d9c0714, up to fa32828, removed or changed in tests, checkers, models,
mutations and `docs/guarantees.md`. The verdicts are model-labelled. Commits that only add tests are not listed.

## Weaker

Each check became weaker because the product now promises less, so the old one cannot pass.

| Commit | What is no longer required | Why it stays |
| --- | --- | --- |
| d3b2204, e106a2e | An election by 4 of 5 restarted servers. The history checker also excuses two simultaneous restarts while a third server is dead. | Two rollbacks could hide an entry from four voters. The checker's count matches `hasExtendedQuorum`, and a new test bounds what it excuses. |
| 4824684, 618bb6f | An undeclared job keeps its memory in a move; a job that fails on every resume starts again; an unsavable job leaves a draining cell. | Those mechanisms changed results or abandoned acknowledged checkpoints. The new tests assert the new behavior as exactly. |

The model of five replicas has one rollback and no power loss, so it is no evidence for the new quorum. `TestTwoRollbacksAmongFiveHideNoEntryAfterAPowerLoss` is.

## Following an intended change

| Commit | Change |
| --- | --- |
| 92518a5 | A cordoned holder counts. A cell shows as cordoned only if it is otherwise ready, and a cordon keeps copies. Quarantined holders, and failing ones outside a move, no longer count. |
| f3917be, 47601f8 | A checkpoint may have an earlier epoch only if the previous revision lists it as a recovery point, whose epoch was checked. Copies, descent and outputs are still checked. |
| 5fc9bfc | A task without copies fails after 15 minutes. |
| 25a227e | A legacy job without a state is explicit. This dropped the assertion for one with a state, which the review restored. |
| 1736c5f, 61af724 | Declared outputs are staged after the exit, and the simulated job ends in two steps. |
| c8d9b30, 30189a5, 5bd30df | A wrong predecessor is an error, a program stays for both retentions, and a clock step pauses expiry. |
| 5f845dc, 1d9a3ca | A restore decides after the last inventory, and a total loss invalidates tokens. |
| fbf9a74 | Only an unpin ends a pin. |
| 5bfc316 | A second `begin` of a rotation is refused; another test covers its retry. |
| 75c2305 | A crash leaves a notice in the log. Every line is still required. |
| 3ab52e0 | A declared heat gets no suggested power. |
| 5cb60ef, 2ab12d4 | Narrower rules for an imminent rise and for displaced publishers, in tests of the same series. |

## As strict

39b9312, 6d3d020, 2f8fc61, 609fbf3, f176c9e, 7ddc331, 88831fe, 92a413b, fc387d7, 6f5a0eb, cda6fde, 10e288d, 51f0765, 1df73b8, 50af9fe, f50c309, 4291976, 766cd53,
2bb3635, 95225f8, 26bbca8, d4957cb, dfe8bad, c0e4630 and 2579040. The three mutations that were rewritten (`epoch-check`, `requeue-once`, `call-record`) were run, and each is detected.

## Races that the review removed

- `TestStaleServerOmitsNoShard` gave a server a directory without a shard that it hosted, which made the whole test process panic. Another server now hosts the shard.
- `testProcessModeFallback` still had a window between creating and removing a file, in which a periodic image got a second entry. The file now precedes the first image.
- `TestRestoreAdoptsNewerCheckpointsAndReportsLosses` killed the servers without waiting until a cell had recorded the cancellation. Reading its failure also
  found [a bug](bug-late-capture-revives-cancelled-task.md).

The tests that compare CPU times stayed over twice within their limits in 14 runs on a loaded host, two of them under the race detector.

## A second review: the commits after fa32828

Another reviewer, who wrote none of them, read in the same way the commits up to b4605b8, including the tests that were both added and changed among them.

### Weaker

| Commit | What was no longer required | Outcome |
| --- | --- | --- |
| 47c567a | A move is aborted if its target fails to stage the inputs. The reservation that replaced this covers only their size. | On real processes, a disk error on the target fences the job again. [Fixed since](bug-drain-fences-job-without-inputs.md). |
| 47c567a | A full disk is no fault of an input. | Restored as `TestFullDiskIsNoFaultOfAnInput`, which fails under a mutation. |
| 9e5c7fe | The bound on pointers holds in the store and across a restart. Its new test called only the limiter. | Restored as `TestTenantWithExcessPointersIsFullAcrossARestart`, which fails under a mutation. |
| f9e36a4 | A restored server refuses a revoked node without another node's help. The test gained such a node. | The original case still fails: `restore-revives-revoked-node`. |
| 64e2982 | A platform returns to its shard without its agent's help. | That still fails: `restore-reassigns-new-platform` is back, for such agents. |
| c5fe047 | An evacuation prefers the healthy cell although it has more load than the failed ones. | Restored; it passes. |
| faedb48 | A cut of many full cells takes 5 s. | c1e7b42 restored the expected failure, for 6,400 cells. Nothing requires the former 1,000 to meet the bound. |
| 71f7474 | Timed waits continue in a process with several threads. | That fix was undone, and its expected failure is back. No test shows the ignored signal that the same known issue names. |

### Following an intended change

| Commit | Change |
| --- | --- |
| 3632382 | A restarted sole voter waits for learners that are a majority. Its disk equals that of a rolled-back one, so the election that the deleted test required could fork the log. |
| 47c567a | A cell neither charges nor borrows storage. The planner's tests have the same workloads. |
| 9e5c7fe | Pointers and specs last longer, and their later deletion is checked. An unused request ID may change its shard. |
| 22dbdca | A former publisher returns by its tenure. |
| 7617f55 | A forced `finish` waits for the upgrade. |
| 16213db, 17009a4 | A share may be below what its shard holds, and no other shard gets the difference until it is free. |
| 1b0d561 | The ledger admits 64 waiters beyond a cell's 512 instances. |
| 10f736d | A scenario's verdicts keep their order. Those with the same time still race in the fault runs. |
| 3cbd14e | The simulated agent uses a relay. That is a model, so only the tests of the server and the agent cover the real code. |
| 8059d4b | The quota counts a spec's decoded size. The test's bound is the same, and a task takes no less memory. |

### As strict, or stricter

- 984bfd9: the check of linearizability is compared with the former search on random histories.
- 89f9be4: the test of unread responses repeats only `unavailable`, and requires the same answers. The excluded cgroup test was always skipped in CI.
- 5af42ed: the save still meets 70,000 files in the same memory. The restore's timeout of 5 s only shortened an expected failure.
- 69ac1aa: the test polled for shares that were transient without an agent. It has one now, and the same assertion.
- 2a185ac: two valid histories moved by 1 ms because the rule became stricter.
- 7617f55: `cells` is a preference, so the test rightly checks the job's cell.
- 5138ce9, e31c444, fadf596, a10714d, ba74c3e, 96cba9a, 7f0bd32, 7a9b9f5, 6987318, 854b70c, 8b6d9b8, bc7dd52, 1759ff6, 1313282, ef72c3c, 9019c07, c986054, c357ff4, ea906dd, 3ce0d75,
  086c03f, 6311ff5, 1420db8, 175108e, dd80d95, a84829d, e5e2688, c1e7b42, 98b0eca and d964857.

### The [earlier checks](weakened-checks.md) that were called wrong

| Commit | Verdict |
| --- | --- |
| 8fee7e5 | Confirmed. Two copies may be on the corrupted platform, and the third on the rolled-back cell. |
| 7b73258 | Confirmed. P3 holds only if repair precedes the loss of the last copy, and the wait has a timeout. |
| 59313c8, 1dcc38a, d2db1fb | Confirmed across hosts. On one host the strict checks are back. |
| 623992c | Confirmed. The refusal was right only for 10 s, and another test has both answers. |
| c814230 | Confirmed. A repeated background read tested nothing. |
| b28178c | Not confirmed: the run was split because it saturated two cores. Its replacement is stricter, but process mode also left `TestLongRealProgramsUnderRandomFaults`, and [has since returned in part](weakened-checks.md#process-mode-under-random-faults). |

### Known issues

Each has an expected failure of its name, and the reverse. The review added `restore-discards-last-copy`, `late-measurement-drops-logs` and `updates-copy-large-spec`, which it showed in unit tests only.
It also added the test of `pause-interrupts-calls-on-arm64`. That ran on amd64 with the source files of arm64, and fails with those of amd64; it has not run on arm64.

## A third review

A reviewer who wrote none of them read the changes of eight later commits to existing test files.

| Commit | Verdict |
| --- | --- |
| 639f658 | Follows an intended change. `TestRequeueResumesOnlyFromAStateThatCoversTheOutputs` has the same assertions, but now runs with upgraded agents. With earlier ones, three cases still pass, and `outputs of the state` is refused. That is the [recorded cost](bug-old-agent-result-is-requeued.md): such an agent reports the same for outputs that its state does not cover. |
| b5ebbc7, 4a181db | As strict. They add cases to a table. |
| a5e3a2b | As strict. The fake server gains an optional service. |
| 6ae7ab1, 6cab596, a15023c, 795ad38 | As strict. They only add tests. |

## A review of the checkers after 70a070e9

The reviewer read the changes to the simulation, `internal/history` and `audit`, and wrote none of them except where this says so.

### New exemptions and allowances

| Check | What it now allows | Verdict |
| --- | --- | --- |
| `checkPoints` (simulation, history) and `check_recovery_points` | A point of the last instance or of its grants, with or after its fence. | Looser, for an intended change. No later instance has run the job, and descent and holders are still checked. P3 allows it, since a point commits nothing. |
| `listEpochsOfLastInstance` | After a restore, a point of the lost history's last instance. | Wider than needed: 800 seeds have no violation of this rule without it. Removed. |
| `isReleasedByLostHistory` | During a restore, the deletion of a version before the lost acknowledgement. | Looser. `checkRestoreEnd` still requires that acknowledgement. |
| The same | A deletion by a disconnected cell that the lost history had released. | Too wide: it included a cell that had sent its inventory, and so knew of the restore. Narrowed. |
| The same | Such a cell's deletion of an unacknowledged version, if the task had ended in the lost history. | The reviewer added this for restore seed 14003110, so it needs another review. The cell obeyed a committed cancellation, and could not know of the restore. An acknowledged version is not exempt. |
| `checkCollection` (simulation, history), `checkCheckpoint`, `isTransfer` | A collection on the dispatch's partner, or of a granted epoch, which is no move. | Looser, for an intended change. The simulation requires the exact cell and epoch. The history checker accepted a success under either grant, on either cell, and now requires the cell's own. |
| `checkCollection` (simulation) | A fence that names other cells, or collects a later claim, gives up no reported result. | Looser. The second is checked against the disk, and `checkSavedWork` covers both. |
| `hasSavedSuccess` | A restart after the corruption of the result. | Looser, and right: the result is gone. |
| `checkReadResults` | It compares the producer's result instead of its epoch, and during a restore accepts the lost history's. | As strict for data. A producer without outputs may be another instance, which a stage cannot observe. |
| `checkPipeline` | A stage with a resume point starts while a restore runs its dependency again. | Looser. It is the known issue `restore-forgets-later-work`. |
| `submit` | After a restore, it repeats a stage that was refused as invalid. | As strict: a lasting refusal fails the run at its timeout. |
| `ListAncestry` | Descent through a grant that was not adopted. | As strict, because `checkUnadoptedStart` now checks that start, which used to be exempt. |
| `checkSavedWork` | Recomputed work in the cases of `mayRecompute`, and any loss of a version across a restore. | A new check, so nothing is looser. The last exemption is as wide as its known issue, `restore-discards-unreplicated-work`, and would hide a new loss of that kind. |

`checkSpec`, `checkProducers`, `checkAdoption` and the checks of restored outcomes only add rules. The simulated `ForgetExit` is no longer durable, which is stricter. The rewritten mutations were read, not run.

### Two former expected failures

| Known issue | Verdict |
| --- | --- |
| `restore-delays-pins` | Looser by itself: the test waits for a pin that it used to require at once. It still requires it before `finish`, and `TestNoShardReleasesAPinDuringARestore` requires that no deletion succeeds from the first call on. An input that goes before its pin on a shard that was not recovered is part of `restore-forgets-later-work`. |
| `restore-reverts-platform-move` | Looser: the replacements give the agent a saved identity. The original test still fails, and is back with its known issue. |

## After the speed work

A tester who had written none of them compared the checks with 55d6251e, and found five to be less strict. Another developer then replaced four.

| Check | What it allowed | Now |
| --- | --- | --- |
| The ledger's `checkEpoch` | During a restore, a task of the backup without data could succeed without an instance or evidence. | The transaction names the stage that has read it, and the ledger finds that in the stage's listed version. The simulation requires that every task that succeeds in a restore has exited with 0 on a cell. |
| `checkFence` and `collectsLostInstance` | The collection of any instance from the lost history, also long after the restore | The ledger requires a reported exit. The simulation requires that the reconciliation itself has named that instance. |
| `result_checker.go` | Any stage whose dispatch awaits its partner counted as restarted by its agent. | The agent must differ from the one under which the job exited. |
| A cut's `acknowledged_ms` | It ignored publications in a gap, by their first cell alone. | The gap must have none of the cut's cells. No promise depends on that figure. |
| The simulator's meter | It drops a draw 4 s after a changed reading that the agent has not answered, instead of 4 s after the last request. | **Kept.** The old meter [showed the draw of jobs that had paused](scale-100x.md), so it was wrong. Both assume that a silent agent has suspended its jobs, which only the tests of the agent and the sandbox check. |

Twelve seeds that were expected failures gave way to directed tests, and all twelve pass at 8e4c3c0e. The checks on work that a restore loses, on the grant of a collection and on reconciliations are stricter.
Nobody has reviewed the moved coverage requirement for stages behind their producers, the buffered pipes of the transfer queue's tests, or the new aging in `TestSubmissionsShareTheLoopOnlyAtTheStartOfACut`.

## The checks of restores, after 2806f916

A reviewer who wrote none of them read the changes of 79ca9d58, 9c7a41de and b671069c to the simulation's checkers.

| Check | What it now allows | Verdict |
| --- | --- | --- |
| `findSurvivingCheckpoint` | The loss of an acknowledged version, if rollbacks have erased every copy that the ledger counted. | The old rule was wrong, since no restore can return that version. The last one that a disk has is still required. |
| `hasReadVoidResult` | The loss of a stage's work, if its cell really started it behind a producer that ended without success. | Right: that work must be discarded. |
| `checkPipeline` | A tolerated failure that only the lost history has. | Right, as documented. No run has confirmed this row or the previous one. |
| `checkAdoption` | A blocked stage's point is checked when the stage starts from it. | As strict for every use of the point. |
| `recordLostFence`, `listEpochsOfLastInstance` | A result or a point of the lost history's last instance, also after `finish`. | Looser than in the table above, for an intended change. The cell and the epoch must still be ones that the lost history issued. |

A second reviewer found one promise narrower. With `subsumesVersion`, a restore may replace a checkpoint that was perhaps acknowledged by a version of another branch, if that has more work and the same committed outputs.
The same reviewer noted that the test of `task wait` now repeats its assertion, and that `TestKillOfAPolledJobsChildIsAHostFault` has an idle neighbor only. The first [has been fixed since](bug-restore-replaces-checkpoint.md).

## The checks of restores, for 0.5.0

An independent tester found four changes less strict.

| Check | What it had come to allow | Outcome |
| --- | --- | --- |
| The ledger's `checkDependencies` | Any waiting task that begins a collection may stop waiting for its dependencies | Narrowed to a reported result of an instance from before the last restore |
| `checkPipeline` | Any collection behind a dependency whose end a restore has lost | Narrowed to an instance that the lost history had started or granted |
| `listEpochsOfLastInstance` | A point of any lost instance whose checkpoint the restore has adopted | Narrowed to the last instance of the lost history |
| `checkRestoredOutcome` | It ignores a notice that follows the restore | Kept. The rule requires a lost cancellation if a cell has returned it, and such a notice is of a new one (seed 113001387) |

`checkResult` now takes the agent that has sent the report of a job's end, instead of the one that was registered at its arrival. That ended the false alarms of seeds 104012725 and 104012793.

## The expected failure of `result-waits-an-orbit`

It required that a holder's report commits a result during the gap of the job's cell. That described one remedy, which P3 forbids, and not the behavior: it fails with the fix too.
[The fix](bug-result-waits-an-orbit.md) lets the holder take the copy, so the job's own cell reports all receipts in the same contact. Tests of the agent and the transport replace it. The developer of the fix wrote this, and nobody has reviewed it.

## The tests of ample slack

| Test | Change | Why |
| --- | --- | --- |
| `TestLargeTaskIsPlacedBeforeTheHorizonOpens` | Its running jobs are due in 15 minutes instead of an hour. | With an hour they have [ample slack](bug-urgent-task-waits-behind-slack.md), so all three waiters start at once, the two controls too. With 15 minutes, only the rule that it tests can start one. Its assertions are unchanged. Only its author has read this. |

## A booking behind a save

`TestOverrunSavesBeforeABookingAfterAnySuspension` lets the booking start 900 ms later if the job's save is still within its grace period. That is looser, and is the [intended change](bug-short-lease-loses-work.md): a window gives part of its slack to a save in progress.
A second developer read it: the allowance applies only in that case, the booking still meets its deadline, and the other assertions are unchanged.

## Changes that only their authors have read

- The narrowed checks of restores above, and the bound on a postponed start in the schedules' rule against two specs.
- Two tests of failed saves, whose trigger is now a removed file above half of `state`, and the lender's test, which had asserted its bug.
- Eleven tests of forecast rises, which now publish the rise or expect the later start.
- `TestServerThatReturnsToTheFirstReleaseIsCheckedAgain`, which [waits for the disconnection](bug-release-test-races-reconnection.md).
