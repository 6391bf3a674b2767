# Checks that had been weakened

A review of the history listed checks that were loosened, most after a failing run. This page gives each one's outcome.
The runs below shared 20 cores with other work, at load averages of 100 to 290.

## Fault runs

| Change | Outcome |
| --- | --- |
| A process could exit over a full disk, and was restarted (f04d769) | Restored: any exit is a crash. The runs with full disks pass. |
| Process mode no longer moved suspended jobs during a cut (9a50354) | Restored as `TestRealProgramsGiveUndisturbedOutputsInProcessMode/moved_while_suspended`. The other variant stays, since this one leaves no job for the evacuation. They run in turn, to keep the load. |
| A small host ran one program in process mode (19ebeb5) | All five run. |
| Process mode got a longer run of its own (b28178c) | Stays. The shared run degraded a cell 4 s after starting its engines, and accepted one restore in three tasks; this one requires one of every task, and compares with the host. The shared run's three servers and its kill of the leader are back in `moved_while_suspended`. |
| Corruption no longer overlapped a rollback and full and slow disks (8fee7e5) | The original was wrong: it could destroy a platform and a further cell at once, which may hold all three copies. Two runs have the overlap, one for a platform and one for two cells. The runs that the same commit made optional are all in CI again. |

The restored variant passed 7 of 8 runs, and the other 2 of 4. Each failure had right outputs and no violation: at a load of 260, jobs were paused for 9 to 14 s, so some jobs had no image at their fault.
Another run failed on the fault socket of a wiped agent that was never restarted. The probable cause is a fork that still held the dead agent's listener, so that
the runner took the agent for running. It now ignores such a listener (`TestExitedProcessIsNotFoundThroughItsSurvivingListener`).

### Process mode under random faults

b28178c also took process mode out of `TestLongRealProgramsUnderRandomFaults`. It is back as the subtest `process_mode`, with the same faults, load and starts, and the same checks of outputs and history.
Again every program meets every start, and the faults must interrupt and restore a task of each. That takes five runs, each with one program at a start, in rotation.
Two differences remain: the programs run for 28 s instead of 8 s, and not beside those without an engine.

All runs had three cores and seed 1; more cores were not tried.

| Programs at each start | Result |
| --- | --- |
| 5 | The cores were saturated, and the run timed out with a task still running. |
| 2 | Right outputs, but the starved servers broke P2 and P4: 11 late publications and 91 overdue tasks. Three programs were never seen to resume. |
| 1, in the five rotations | All 120 tasks had right outputs, and each program had 8 to 14 further instances. Four runs had no finding. |

In the fifth, a publication took 16 s to commit, which gave 2 late publications and 36 overdue tasks. The host had a load average near 270 and was stalling on I/O, but the servers' logs were not kept, so the cause is not established. One repetition had no finding.

## The audit

| Change | Outcome |
| --- | --- |
| No long programs in process mode (70b4598), and later only in a run's first 30 s | Restored for the whole run. |
| A submission could get `failed_precondition` (2c40ed0) | Restored, after [its cause](bug-request-id-tied-to-shard.md) was fixed. |
| A task that a restore failed counted as a success if it had a result | Restored. A canary that the restore lists as ended must now succeed too. |
| The time between a backup and its restore was shortened (dea46fd) | Restored in 1d9a3ca. |
| A wait for repair between faults (7b73258, with the count of f9d8ae3) | Stays. Without it, successive wipes can destroy every copy before any repair could end, which three copies cannot survive. A repair that takes over 180 s fails the run. |

A run with `--restore`, and one with four faults on two shards, passed. No restore under load was played.

## The checker

| Change | Outcome |
| --- | --- |
| A reservation could precede a rise by 100 ms (59313c8) | Restored for every cluster on the recorder's host. Across hosts the strict check was wrong, since it compared two clocks to the millisecond. |
| A job's run time was the longest by three clocks (1dcc38a, d2db1fb) | The same. |
| A quarantined cell counted as a holder (961f22f) | Restored in 92518a5. |
| P2 dated a release by its planning | Reservations must now also fit when each transaction counts from its arrival at a watcher. |
| P4 let a rejection commit 5 s late | Restored, except within 5 s of a server's fault. |

Full strictness for P4 was tried. At a load of 260 it failed three of the runs with server faults, on commits that really were late. In one, commits already took up to 1.6 s
when the leader's disk filled, and the failover took 2.2 s more. That is outside the guarantee's condition on time, but even passing runs kept under 1 s of the 3 s margin.
A larger margin was not tried: it would reject tasks that can still run, and the manual states it in the rule for overruns. So the strict check of a failover runs in virtual time, as
`TestRejectionsCommitBeforeTheirDeadlinesAcrossAFailover`. It fails with a margin of 0.2 s.

## The meter

| Change | Outcome |
| --- | --- |
| A paused engine's CPU time left the meter (1da6b85) | Reverted in d9c0714, and the draw of suspended jobs [is fixed](bug-unmetered-cpu-time.md). The agent's own work for a save is still in no meter, after [two failed attempts](bug-saves-exceed-power.md) to bound it. |
| 0.999 W of transfer heat is always allowed (`minReceiveHeat`) | Stays, after [two failed attempts](open-issues-moves.md#reception-exceeds-the-heat-limit-by-under-1-w). |

## Other tests

| Change | Outcome |
| --- | --- |
| The test of unread responses set the stall age to an hour (623992c) | Stays. It expected a refusal, but after 10 s the server rightly closes the stalled connection instead. `TestStalledResponseLosesItsConnectionWhenItsAccountNeedsMemory` checks both at the default age. |
| The test of delayed attempts ignores one call (c814230) | Stays. That is a background read of the client. When the test recorded it, it replayed the wrong call. |
| Two tests were left out of the race run | Restored. One then failed in one of two runs, because a page outlasted the shard's timeout of 3 s. It now repeats a call after that retryable error, and checks the same answers. |
| Tests skipped silently | With `CI=true` they fail, also for fewer than 8 cores, a low descriptor limit, or no `O_DIRECT`, `systemd-analyze` or HiGHS. |

CI still cannot run the test of the kernel's memory limit: its hosts bind the memory controller to cgroup version 1. It excludes that test by name, and prints so.
It also prints when it lacks the orbits' reference data.

## Rules that the checkers could not see

| Rule | Seen by | Shown by |
| --- | --- | --- |
| A committed output never changes | `output_mismatch` | A doctored history |
| A job that has exited with 0 is not moved or rejected | `work_discarded` | Doctored histories |
| A move fences its source only after a save | `work_discarded` | A doctored history |
| An answered cancellation has no later effect | `unrequested_change`, and the simulation, which now delivers attempts seconds after their answers | A doctored history; the mutation `finished-task-call-record` fails 5 of 200 seeds |
| A requeue does not bypass approval | The simulation | The mutation `approval-after-requeue` fails over 20 of 200 seeds |

The simulation also compares the spec and the checkpoint of every revision that leaves a server; no mutation shows that.
Neither checker sees restores, retention, paused admission, revocations, secrets, the bytes of inputs, the clients' parsers or what isolation does to a program. Those have only their own tests.

The report's "infinite time" was [a fault of the report](bug-report-misstates-cuts-and-pauses.md).

## The server's race run has eight threads

`TestRequestIDsSurviveSlotMovesAndLeaderCrashesUnderLoad` timed out in 5 of 5 runs under the detector, on 32 cores; the hypervisor took up to half of them. The code before the latest fixes failed likewise.
A dump showed 27 goroutines in reads of the store, for each of which a race build of Pebble calls `debug.Stack`. With 4 or 8 threads the test passed in 26 s, so the server's race run has `-cpu 8`.
No timeout or assertion changed. An independent check calls it slightly weaker, since it has fewer interleavings and gRPC workers; the run without the detector keeps every core.
