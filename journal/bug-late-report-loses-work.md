# A task gave up work that its cell was about to report

**Found by.** The simulation's [ground truth](ground-truth.md), in four seeds.

**How it showed.** A task restarted from nothing, or was rejected, and its cell then returned with a point or a result.

**Causes and fixes.**

| Seeds | Cause | Fix | Cost |
| --- | --- | --- | --- |
| Fleet 895, eviction 467 | A whole platform missed its contacts and was fenced. The wait for a cell that does not return from a gap applied only if its platform was reachable. | `describeFence` also sets the wait for a silent platform. | The restart is later by the documented wait, at most 5 minutes and half of the slack. |
| Pipelines 44 | A slow link with losses delayed heartbeats and reports by several seconds. The cell stayed connected, so the ledger took the lack of an exit for proof, and rejected the task 3 s before its deadline. | If a cell with a slow link has acknowledged nothing since the job was to stop, the task gets a collecting instance instead. | Without a result, the rejection comes when the cell answers, which can be after the deadline, as for a silent cell. |

**Tests.** `TestTaskOfAPlatformThatIsLostAfterAGapWaitsForItsPoint` and `TestRejectionAwaitsAnExitThatASlowLinkMayBeCarrying`, and the seeds 467 and 44 in `saved_work_test.go`.

## The later seeds

Sweeps kept finding about one such seed in 600. They had the causes below, in the order of their discovery. Each has a test that needs no seed, and that fails without its fix.

| Cause | Seeds | Fix | Test |
| --- | --- | --- | --- |
| A drain or a preemption recalled a dispatched job from a cell that had just lost contact, and still counted as connected. The fence released its replica, and nothing awaited the cell, which ran the job. | Fleet 895, 9600141, 81001156, 81001632, 81001923; pipelines 77000081, 77000337, 77000439; ground 81001589, 81001933 | A recall is a stop, like an eviction: the epoch lasts until the cell answers. | `TestCellThatMissesARecallCommitsItsResult` |
| The same for a stage behind a postponed producer. Its fence left no record at all. | Pipelines 5243, 77000021, 77000229 | The same | `TestCellThatMissesTheRecallOfItsStagesCommitsTheirResults` |
| The registration of a dead process arrived at contact, and restarted a job that a later process had continued or finished. | Gaps 9601105, 81000569; restores 15100717, 77000056; eviction 81000522 | A registration only marks a dispatch as unresolved, with or without a partner. The cell's claim or release decides. | `TestLateRegistrationOfAnEarlierProcessVoidsNoClaim` |
| A partner's lost claim was decided at once, although the source had been rolled back and had finished the job. | Pipelines 27, 5005; fleet 81000299; ground 81000643 | Such a claim is not adopted before the source has reported, so the fence names both cells. If the source's claim has had to wait, the task asks it for a result first. | `TestLostClaimOfAPartnerKeepsTheResultOfARolledBackCell` |
| Only a dispatch waited for a cell that did not return from a gap. | Pipelines 5045, 5292, 77000015; eviction 81000996, 81001961 | Every fence sets the wait. | `TestJobWithoutADispatchWaitsForACellThatIsLostAfterAGap` |
| That wait counted only the work since a point on the silent cell itself. | Restores 5017 | It counts from the last version on another platform. | The same |
| A claim from an obsolete point was refused together with its last point. | Restores 15100499; gaps 88001062 | Any claim that is not adopted leaves its last point, also if its failure is collected. | `TestClaimFromAnObsoletePointKeepsItsLastPoint` |
| A step of the clocks by an hour used up the 5 minutes for a lost cell. | Fleet 81000168 | `Cell.lost_at` follows the step. | `TestClockStepDoesNotEndTheWaitForALostCell` |
| A registration lists claims like results. The task collected from a cell that had none, and then forgot its fence, and with it the partner's result. | Several of the first row | Only the contact report starts a collection. | `TestRetainedClaimIsNotTakenForAResult` |
| A deadline was extended during a wait, which kept the bound of the old slack. | Fleet 82001047 | An update restarts the wait. | `TestLaterDeadlineProlongsTheWaitForALostCell` |
| The third fix let a stage be unblocked between its cell's registration, whose point was refused, and its release. | Fleet 82000083; pipelines 82000467, 82001147, 82001348 | The release repeats the point. | `TestReleaseOfALostInstanceHasItsLastPoint`, `TestReleaseRecordsThePointOfALostInstance` |
| A quarantined cell was fenced while it was connected, and the task was rejected while a slow link carried the job's end. | Pipelines 82001019 | The rejection of a waiting task asks a cell that has acknowledged nothing since the fence. | `TestRejectionAwaitsACellThatHasNotAcknowledgedTheFence` |
| The source's claim had to wait for its partner, whose lost claim then fenced it. The agent dropped it together with its point. | Fleet 83000480 | A claim that is fenced without an answer is reported once more. | `TestClaimThatIsFencedWhileItWaitsIsReportedAgain` |
| The wait for an early point had ended when its cell registered with a later one, which was dropped at once. | Gaps 83001866 | A new point restarts the wait, which also lasts as long as that of the fence. | `TestPointIsKeptWhileItsTaskWaitsForLaterWork` |
| A reset cell claimed a job that its earlier process had released, and that release arrived first. | Gaps 83002452 | No job that awaits its partner is claimed. | `TestRestartedAgentClaimsNoJobThatAwaitsItsPartner` |
| Both cells of a fence had the result. The second deleted its copy, and the first then lost its own. | Fleet 83002077 | The second becomes `Dispatch.result_holder`, as it does without a fence. | `TestPartnerKeepsItsResultWhileAFencedCellDeliversTheSame` |
| A stage left a silent platform to keep its deadline, although its finished producer was there. | Ground 83001008 | A stage stays. | `TestStageOnASilentPlatformStaysBehindItsFinishedProducer` |
| During a restore, every rejection of a started task counted as the repetition of a lost one, and awaited no cell. | Restores 84001819 | Only that of a task of the backup does. | `TestTaskThatIsSubmittedDuringARestoreAwaitsItsSilentCell` |
| A partner was still storing an offered result at contact, and so had no claim. The source then lost its copy. | Pipelines 85000190 | The end in the partner's report makes it the holder. | `TestOfferThatThePartnerIsStillStoringOutlastsItsSource` |
| A cell with a full disk gave up a result after 1 s instead of 20 s. Each failed attempt changed the replicas, which ended the backoff. | Eviction 85001432 | The capture of a result keeps its backoff. | `TestChangedReplicasDoNotHastenTheLossOfAResult` |
| A slow link kept a silent partner connected for 8 s, so its job's restarted cell did not wait for it. | Ground 86001336 | Such a partner must have answered since that cell's registration. | `TestRestartedCellWaitsForAPartnerWhoseSlowLinkHidesItsSilence` |
| A repeated registration connected a cell that awaited a partner, which was then replaced. | Pipelines 86000062 | The cell stays unreachable. | `TestRepeatedRegistrationConnectsNoCellThatAwaitsAPartner` |
| A lost cell returned with a stalled disk, and its collecting task was rejected before it could answer. | Ground 86002384 | The task waits as for a reported result. | `TestTaskAwaitsTheAnswerOfALostCellThatReturnsWithAFaultyDisk` |
| A new link plan made an unreachable cell's last heartbeat look recent, so a rejection did not await its answer to a stop. | Pipelines 86000071 | A rejection awaits any cell that is not connected. | `TestRejectionAwaitsAnUnreachableCellWhoseGapIsShortened` |
| The same with a cell that was connected again, and had never learned that its job was deferred. | Eviction 88002505 | On any link, a rejection awaits a cell that has acknowledged nothing since the deferral. | `TestRejectionAwaitsAnExitThatASlowLinkMayBeCarrying` |

**Not chosen.** A fence that counts as unanswered until a heartbeat echoes a later time. It delays every recall by up to a second, needs a new field, and keeps no stage. A stop takes one round trip and 100 ms, and needs no new state.

**Cost.** A recalled task waits for its cell's answer, and in a planned gap for a contact within half of its slack. A restarted cell with dispatched jobs is unreachable for one more round trip.
After a death in a planned gap, jobs without a dispatch restart as late as those with one.
In the evaluator, with the fixes of the first 16 rows, 16 `contacts` scenarios with the default flags changed goodput by -0.011 to +0.002, and by -0.001 on average. With cuts and late contacts, 16 changed it by -0.016 to +0.015, and by -0.003 on average.

**On real processes,** a cell was drained 0.4 s after its link had dropped, 1.5 s before its planned gap. Its job used to run again on another cell, and now succeeds under epoch 1 (one run each). The other causes were shown only in the simulation and in unit tests.

**Two branches.** In fleet seed 87001676 and pipeline seed 7700386, a source handed a job off, was rolled back, and finished it. Its claim waited for the partner, whose claim was then adopted.
The leader now keeps a waiting claim, and decides it first if it has the only success, or more saved work than the partner's failure (`supersedesHandoff`). It must continue the task's last version, or both branches would be lost.
`TestResultOfARolledBackCellPrecedesAJobOnItsPartner` and the two tests beside it show that. The checker of saved work took the adoption of an instance that had exited on its own cell for a new run.
It now judges what follows that instance, as it did for a partner's.

**Open,** as `late-report-loses-work`. Both need two instances of one cell, and cost a second run.

- The same, if the partner reports first. Its claim would have to wait for the source, which is usually dead, so every handoff would lose 8 s of power at contact, or a whole short contact.
  Taking the source's result after the adoption does not work either: the adoption records the point of the handoff, which that result does not continue.
  The restarted source [now asks its partner](bug-returned-work-is-discarded.md#two-instances), so this remains only if the partner does not answer.
- Fleet 87001292. A second process takes a cell's identity in a gap, and its job restarts. The first process then offers its result to the partner, which had reported nothing.
  The ledger would have to take the result of an epoch after a later one has started, which P3 forbids. Delaying the restart has no bound, since nothing shows that the first process still runs.

Two seeds lost a point to [a stop](bug-stop-overtakes-point.md).

**Not fixed.** In gap seed 85000500, a rolled-back cell ran a job again from nothing, beside an acknowledged checkpoint without outputs. The ledger refused that result, as P3 requires, and rejected the task.
The check excuses another branch only if its outputs show it, so it reports this, and was left as it is. It is the known issue `rollback-voids-result`.
So are gap seed 89001226, which `checkResult` reports, and gap seed 86000917, in which a rolled-back cell used the grant of an attempt whose failure the ledger had recorded.
In pipeline seed 85000323, the ledger's time jumped by an hour without a recorded step, which ended the wait for a lost cell. That is a case of `majority-clock-error`.

**A wrong check.** Gap seed 81000330 reported that a replica's ledger had diverged. That was a deposed leader with one uncommitted transaction, and so with the same sequence as the committed history.
The comparison now waits until a replica has none.

Gap seed 84001809 reported a point that was not of the last instance. The check had taken the instance with which a partner delivers an offered result for one that ran the job. It now skips that, as `checkCollection` and the audit do.

`checkResult` judged the loss of an ended job in the transaction that registers a new agent. That of a dispatch now comes with the release, where the check applies too.

## Sweeps

Each row ran on the build of its time, so no single build has passed 20,000 seeds of a workload. Every failing seed is named above. The cells give seeds and failures.

| First seed | Gaps | Fleet | Eviction | Ground | Pipelines |
| --- | --- | --- | --- | --- | --- |
| 81000000, before the fixes | 2,000: 2 | 2,000: 5 | 2,000: 3 | 2,000: 3 | |
| 82000000 | 1,500: 0 | 1,500: 2 | | | 1,500: 4 |
| 83000000 | 2,500: 2 | 2,500: 2 | 2,500: 0 | 2,500: 1 | |
| 84000000 | 2,000: 1 | | | | |
| 85000000 | 3,000: 1 | 3,000: 0 | 3,000: 1 | 3,000: 0 | 500: 2 |
| 86000000 | 3,000: 1 | 3,000: 0 | 3,000: 0 | 3,000: 2 | 500: 2 |
| 87000000 | 3,000: 0 | 3,000: 2 | | | |
| 88000000 | 3,000: 1 | 3,000: 1 | 3,000: 2 | 3,000: 0 | 500: 0 |
| 89000000, with all fixes | 1,500: 1 | 1,500: 0 | 1,500: 0 | 1,500: 0 | 500: 0 |
