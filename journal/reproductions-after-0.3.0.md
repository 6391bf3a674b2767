# The reported losses, run again on 0.3.0

**Problem.** [The last run](reproductions-before-0.3.0.md) of the scripts that had reproduced the losses of a41727b4 preceded the release. This entry has one more run of each, by someone who wrote none of those fixes, on four cores of a busy host.

| Scripts | Commit | Result |
| --- | --- | --- |
| Lost and wrong results, 6 | 560e578f | 5 pass. The sixth upgrades one node at a time, and cannot reach its trigger. A copy that stops every node, and requires the same logs, passes with and without a restart after the drain. |
| Other wrong answers and refused programs, 20 | 560e578f | All pass; that of the CPU topology once `hwloc` was installed. On 5a6cfc80, `mpirun` starts two ranks in explicit and in process mode. |
| Slow and interrupted links, 8 | 560e578f | All pass, as do their controls. |
| Work in a gap, 3 | 560e578f | All three fail, since the scripts publish no link plan and do not pass `--local`. They were not run with those. |
| A cut in a gap, which is a limit | 560e578f | Neither it nor its control reaches the trigger, as before. |
| A cut and a ramp against a backlog on 1,280 cells, with the checker | bbd1f78b | Every promise holds. The cut commits in 1.7 s. |
| The same with stateful jobs, on 640 cells | bbd1f78b | The cut commits in 0.9 s, and the longest overcommitment in the ramp is 0.5 s. |
| Every event on those 640 cells | bbd1f78b | The cut commits in 0.8 s, with 39 preemptions among 20,348 decisions. The longest overcommitment is 0.7 s. The failover fences no cell. |
| Earlier bugs, 259 | 5a6cfc80 | 253 pass, one of them only in a second run with the default timeout instead of half of it. One job changes too little to get a recovery point; a copy that rewrites 30 MB a second passes. Four upgrade one node at a time, and cannot reach their triggers. |
| The last of those 259 | 5a6cfc80 | Fails: it expects the Python client to work with servers of 0.1.0. They refuse its calls with `invalid_argument` and the name of an unknown field, which does not name the release as the cause. |

The cut of 6,400 cells and the real programs on slow links need more cores, and were not part of this run.

## The page

Each test ran in Chromium. "By hand" is a browser on a running cluster.

| Report | Check | Result |
| --- | --- | --- |
| A backlog row shows an old reason or start | `TestPagePresentsResponsesTruly`; by hand | Within 4 s of a raised quota, one task had started and the other showed its new reason. |
| A task that a cut or a cordon excludes gets an estimate | By hand | The row and the panel say "unlikely to run", in both cases. |
| Moves searches only some jobs; slowed jobs have no list | `store.TestFilterSelectsMovingOrSlowedJobs`, `TestDashboardShowsAMoveAndAnOutage`, `TestDashboardShowsWhatIsWrong` | Pass. The store filters both. They were not opened with 39,000 jobs. |
| The error output opens at its top; a slow action shows no progress; long IDs look the same | `TestPageShowsWholeIDsTheEndOfALogAndAnActionInProgress` | Passes |
| An outage empties the panel; the banner uses the browser's clock; a bad address shows the banner | `TestPageTellsAnOutageFromABadAddress` | Passes |
| A requeue needs no new approval | By hand | The task returns to Approvals. |

## The known issues of a41727b4

| Issue | State | Test, or the record of the attempt |
| --- | --- | --- |
| `long-forecast-cut-of-many-cells` | Fixed | `TestTimeOfALateCutHardlyDependsOnTheForecast` |
| `wrong-platform-hides-cut` | Fixed | `TestEntryWithAWrongPlatformOnlyLowersTheLimitsOfItsPublisher` |
| `unanswered-stop-discards-result` | Fixed | `TestJobThatEndsOnASilentPlatformKeepsItsResultAfterACut` |
| `replaced-publisher-returns` | Fixed | `TestReplacedPublisherNeitherLiftsNorLocksOutTheCutsOfItsSuccessor` |
| `damaged-result-repeats-job` | Fixed | `TestExitSurvivesDamageToItsUnreplicatedResultAfterARestart` |
| `requeue-misstates-start` | Fixed | `TestRequeueOnAnIdleShardEstimatesAPromptStart` |
| `simultaneous-submission-splits-array` | Fixed | `TestArrayWithASimultaneousRivalGetsAllOfItsTasksOrNone` |
| `rotation-omits-unstarted-agent` | Fixed | `TestAuthorityRotationWaitsForAnAgentWithOfflineCredentials` |
| `locks-on-host-files` | Fixed, but for `record-locks-on-devices` | `TestLocksOnHostFilesApplyWithinOneJob`; [the attempt](open-issues-jobs.md) |
| The seven of restores and recoveries | Open | The [archive](continuous-backup.md) bounds the lost commits. Attempts: [last copy](bug-restore-discards-last-copy.md), [moves](bug-restore-reverts-platform-move.md), [revocations](bug-restore-revocations.md), [requeues](bug-restore-reopens-expired-dependency.md), [logs](bug-restore-expires-logs-of-unstarted-task.md), [pins](bug-restore-loses-pins.md), [late servers](bug-recovery-revives-removed-server.md) |
| `former-sole-voter` | Open | [Four options](bug-former-sole-voter-forks.md) |
| `majority-clock-error` | Open | [Narrowed](bug-majority-clock-error.md) |
| `power-loss-while-storing-result` | Open | [Measured and not kept](bug-crash-while-storing-result.md) |
| `full-disk-damages-state`, `large-handoff-has-one-copy` | Open | [A third attempt each](open-issues-moves.md) |
| `start-overtakes-cancellation` | A limit | [Argued twice](bug-start-overtakes-cancellation.md), with nothing built |
