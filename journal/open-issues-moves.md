# Known issues of copies and moves that stay open

Each fix that was tried or considered breaks a stronger promise.

## A large handoff has one healthy copy

`large-handoff-has-one-copy`. One attempt gave every move the full chain. Another let the other replicas fetch each handoff at once, instead of after the evacuation. The evaluator played six warnings on two platforms at true sizes, with seeds 301 and 302.

| Chain | Jobs that lose nothing | Mean minutes lost |
| --- | --- | --- |
| The target alone | 100%, 100% | 0.3, 0.0 |
| Full | 52%, 51% | 29.7, 27.6 |
| The target alone, with immediate fetches | 91%, 93% | 7.2, 4.5 |

Neither was kept. Both lose work in the announced failure alone, to guard against a second one, and immediate fetches still leave one healthy copy until they end.
One more copy of a cell's 60 states is about 1.2 TB, which takes one backplane 16 minutes. The target usually needs a delta, and a further holder the whole state. Until that has crossed the backplanes, two healthy cells cannot have it, whatever the ledger says. A later transfer of the epoch
only leaves the work on the cell that is expected to die. No acknowledged checkpoint or committed output depends on the single copy.

A second attempt sent every handoff to two neighbors, as a small job's now goes [without a crosslink](crosslink-failures.md). Its evaluator runs did not end within their 280 s on a busy host, so it has no figures.
It was not kept: each state would cross the source's backplane twice, and the second neighbor needs all of it, which is the same 16 minutes.

A third attempt gave every move the full chain again, now that [copies are deltas](measured-saves.md). It ran `generate failures --failure warn --platforms 2 --failures 6` with seeds 301 and 302, and with `--copy-ratios 0.2:0.2,0.41:0.6,0.85:0.58,0.2:0.2`.

| Chain, at 7bad217c | Jobs that lose nothing | Mean minutes lost | The warned cell's use of its link |
| --- | --- | --- | --- |
| The target alone | 100%, 100% | 0.0, 0.0 | 0.88, 0.89 |
| Full | 92%, 96% | 2.8, 2.0 | 0.13, 0.10 |

Compressible states make the full chain far cheaper than it was, but one job in 12 to 25 still loses work in the announced failure alone, to guard against a second one within minutes. It was not kept.

**No order of whole copies fixes it,** so it is a limit. Let T1 be when one healthy cell has the state, and T2 when a second has it. Until T1 the loss of the source loses the work, and until T2 that of the source and the target does, whenever the ledger commits the handoff.
For the same T2, a handoff that waits for it passes the issue's test, but the job then runs on the failing cell until T2, so every failure that costs work now still does, and so does that of the source alone.
Only an earlier T2 would help. The second copy must cross the backplane of the source or of the target, which the first copies of the cell's other jobs fill, so it delays their T1: that is the row of the immediate fetches.
Once no evacuation uses those backplanes, the fetch begins.

A fourth attempt gave the full chain only to some handoffs: to those whose second receiver holds a version already, and so needs a delta, or to one job in 15. The latter sends the bytes of one XOR parity over 15 states,
which would let a third cell rebuild any one of them. The scenario and seeds were those of the third attempt.

| Full chain | States | Handoffs with two healthy copies | Jobs that lose nothing | Mean minutes lost |
| --- | --- | --- | --- | --- |
| Never | Mixed | 0 | 100%, 100% | 0.0, 0.0 |
| If it is a delta | Mixed | 17%, 17% | 100%, 100% | 0.0, 0.0 |
| One in 15 | Mixed | 5%, 6% | 100%, 100% | 0.0, 0.0 |
| Never | Random bytes | 0 | 100%, 100% | 0.0, 0.0 |
| If it is a delta | Random bytes | 2%, 2% | 99%, 100% | 0.2, 0.1 |
| One in 15 | Random bytes | 7%, 5% | 99%, 100% | 0.7, 0.0 |

Neither was kept. The delta rule leaves five handoffs in six as they are, and with random bytes already loses work in the announced failure alone.
The bytes of a parity fit, or nearly, so the argument above holds only for a whole second copy. The parity itself was not built. It exists only once the last of its 15 jobs has left, so it would shorten the time with one copy and not remove it,
and it needs a stored format, a rebuild from 15 cells, and targets that keep each handoff while their jobs save later points.

## A silent platform costs a deadline

`silent-platform-costs-deadline`. A job's call returns only with an acknowledgement, that needs a copy on a second platform, and no job runs past its deadline. While the only other platform is silent, a job that calls cannot finish unless one of the three yields.

- Acknowledging on one platform replaces a checkpoint that survives a platform with one that does not, at every link outage. A shorter `--platform-timeout` already offers that choice.
- Answering the call early tells the job that its state is safe when it is not.
- Running past the deadline does not meet it either. That was built: the agent reported the wait, and the planner extended the deadline by it. On real processes, a job of 10 s with 35 s to its deadline outlasted an outage of 50 s, and succeeded only afterwards.
  It was removed. A submitter could no longer rely on a deadline to end a job, and the checker had to accept any later deadline after a fault.

The rejection is explicit, and the task keeps its last checkpoint for a requeue.

**No fix is possible.** With one reachable platform, every copy is on it. If the call returns and that platform is then destroyed, an acknowledged checkpoint is lost, against P3. If it does not return, the job cannot finish.
Nothing tells the two futures apart at the time of the call. Only another premise helps: ground cells are a second platform (`TestGroundCellsAcknowledgeCheckpointsWhileTheOtherPlatformIsSilent`), and `--local` asks for no acknowledgement.

## A task on a silent platform outlasts its deadline

`silent-platform-outlasts-deadline`, seen by an independent test of the planner: a started task stayed suspended for over 110 s past its deadline, as in 0.1.0.
An accepted task has no rejection timer. Once its recovery window has passed, only the platform's return or its timeout ends it. It shows as suspended because its reservation is over.

One attempt had `recoverTask` reject such a task at its deadline. `TestTaskOnSilentPlatformEndsAtItsDeadline` then no longer showed the issue, but `TestJobEndCountsIfItsPlatformReturnsAfterTheDeadline` failed.
Jobs keep running through a link outage, so the rejection discards the result of every job that has finished in time, and the leader cannot tell those from the others. That is worse than a late decision, so the attempt was not kept.

**No fix is possible.** Take two runs that differ only on the silent platform: in one the job has succeeded in time, and in the other it has not. The servers receive the same messages in both, so they decide alike.
A final decision at the deadline either discards a finished result or reports a success that did not occur. A link plan only tells when the answer arrives, which `umbra task get` shows. P4 concerns deferred tasks, and this one is accepted.

## Reception exceeds the heat limit by under 1 W

`reception-exceeds-heat`. Two attempts ran on real processes, with two cases.

| Build | A job that reserves all of its cell's heat makes one call | A degraded cell has a heat limit below its safety share |
| --- | --- | --- |
| Unchanged | Succeeds | Its job moves at once |
| The port has no floor | Unfinished after 25 s | No move within 40 s |
| Jobs leave 0.999 W | Unfinished after 25 s | Its job moves, and the floor still exceeds the limit |

Neither was kept. The planner could withhold 1 W from every cell, which would repair the first case and refuse tasks that fit the published limit. The second has no fix: a sender must receive requests and receipts, and any byte exceeds a limit of zero.
The choice there is between a fraction of a watt and the state on the cell.

## A full disk damages a job's state

`full-disk-damages-state`, finding 8 of the [audit](audit-after-0.1.0.md). A program meets a full disk, goes on, and fails later. A checkpoint in between holds the damage, so the free restart fails too, on a healthy cell, and is charged. A fix failed: the last of these options was tried on a cluster, and not kept.

- Carrying the suspicion in the checkpoint gives more restarts from the same state, with the same end.
- Returning to an earlier state discards an acknowledged checkpoint, and perhaps committed outputs.
- Saving no state of an instance that has run through a shortage costs every job on that disk its unsaved work, although the agent cannot tell whether any of them wrote meanwhile. The first version missed a disk that was full for 13 s, because the agent probes only during its own operations. With a probe every 3 s, a job that had written nothing lost its work at its next call and ran again. A shortage between two probes would still escape.

A second attempt looked for a counter that tells which job has met the full disk. In `/proc/PID/io`, a write that failed with `ENOSPC` looked exactly like one to a closed pipe: one call and no bytes.

A third attempt tried the two ways to keep space for a job, outside Umbra and on a busy host.

| Option | Result |
| --- | --- |
| A reserve file of 32 MiB, which a watcher deletes within 0.1 s once less than 16 MiB are free | Another process filled a tmpfs of 256 MiB, and took the reserve too. The job got `ENOSPC` in 20 of 20 trials. |
| A preallocated ext4 image for each job, which `fuse2fs` serves in place of a privileged mount | It would remove the cause. But 64 MiB took 0.65 to 1.23 s instead of 0.18 to 0.22, and 2,000 small files 1.5 to 1.7 s instead of 0.06 to 0.11. It writes no journal, so a power loss could damage the state, and only root could open this host's `/dev/fuse`. |

Neither was kept. A [fourth attempt](bug-full-disk-damages-state.md) fixed most cases.

## A move outlasts its deadline

`move-outlasts-deadline` is [fixed](bug-move-outlasts-deadline.md), except for a job that saves only on its stop signal. There the fix failed and was undone: the abort [discarded the save](bug-deadline-abort-discards-save.md), which is worse than a late rejection.

Reserved link time does not change that: the planner already begins no such move that it expects to be late, so what remains is a transfer that is slower than its estimate. The one other order is to reject at the deadline, and to commit
the handoff afterwards. That was not built, because a finished task never changes, and a requeue in between would start from the older checkpoint. The late rejection loses no work.

Two parts of it were bugs, and are fixed. The move also outlasted the deadline if the job had not saved, although it then has nothing to commit. Its source now reports a failure at the deadline (`core.TestOnlyAMoveWithASaveOutlastsTheDeadline`).
And after 10 minutes the task failed with "reported no exit", which discarded the save that it had waited for. A move that transfers now has only its own timeout (`TestHandoffAfterTheDeadlineCommitsTheSaveOfASignalledJob`).

**The rest is a limit.** At the deadline the save is on one disk. Its outputs and logs commit only with three copies, and only into an unfinished task, so no decision at that time can include them.
A rejection could keep the save as a recovery point for a requeue. That was not built: it would discard the call's outputs and the state that a tenant can download, and leave the work on one cell that is being drained or is failing.
The rules put unsaved work before availability, P4 concerns deferred tasks, and a job that has exited keeps its task accepted in the same way.
