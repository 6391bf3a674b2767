# A cell returned with work that its task had given up

**Found by.** The simulation's [ground truth](ground-truth.md), in about 1 of 1,000 seeds with gaps.

**How it showed.** A task restarted or was rejected, and a cell then returned with its result or a later point.

The guess was that the seeds shared one rule. They had three that each explain several seeds, and seven single causes. A fix changes the agent's operations, and so every
run with a link plan: that a seed passes afterwards shows little. So each cause has a test without a seed, which fails without its fix.

## Reports from before the gap

Gap seeds 106000843, 110000195 and 110000290; restore seed 104009943. The agent had sent a checkpoint or the end of its job as the gap began, and the link delivered that at contact.
The cell had been rolled back meanwhile, and had finished the job from an earlier state. The ledger took the dead process's report, which voided that work.
Only a failure was refused, and only after the registration of the new process, which may also arrive second.

**Fix.** `refuseOutdatedReport` refuses a version, an end or a failure of a dispatched instance from the cell's silence until its `ContactReport`. It replaces the check of failures.
**Cost.** A live process repeats the report one round trip later. If the disk is gone, a checkpoint that was never acknowledged is lost, although it had its copies.
**Test.** `TestLateReportOfAReplacedAgentVoidsNoClaim`.

## Two instances

Pipeline seed 106000311, gap seed 106000349, fleet seed 110002848, restore seeds 113002510 and 113006595. A cell handed a job off, was rolled back, and ran it beside its partner.
The ledger can keep only one branch, and chose before it knew both outcomes.

| Option | Verdict |
| --- | --- |
| The partner's claim waits for the source | The source is usually dead, so every handoff loses up to 8 s, or a short contact |
| It waits only for a source that has registered | Fixes the seeds in which both reconnect within a round trip. The partner must stay unreachable meanwhile, or its memory is given away |
| The ledger takes the other branch's result after the adoption | P3 forbids that once another instance has started |
| **The restarted source asks its partner** | The second instance never starts. The backplane works in a gap |

**Fix.** The inquiry is a `HandoffOffer` that the partner accepts only if it has claimed the job. The source then reports a release. The stored schedule has the partners' addresses for that,
in a field that earlier releases ignore. Without an answer in 0.5 s the job resumes as before, since a whole platform may have been reset. That case remains as `late-report-loses-work`.
**Cost.** On real processes, a job with a paused partner resumed 1.8 s after the kill of its agent, instead of 1.1 s (one run each).
**Tests.** `TestRestartedAgentReleasesAJobThatItsPartnerHas` and `TestPartnerAcceptsOnlyTheInquiryForAJobThatItHasClaimed`. On real processes the rolled-back source ran the job before the fix,
and does not after it, with and without the simulator's proxy.

## Offered results

Ground seed 106000275, eviction seed 101017857, fleet seeds 110000138 and 110003028. The ledger forgot a partner once the job's cell had reported no handoff. But the offer of a result needs no release, so that cell
never reports one. The partner was dropped for a drain, or left out of the fence, and the source then lost its copy.

**Fix.** After a job's end, only the partner can tell. A revoked partner stays until it has reported or is lost. A fence names it, and the restart waits 3 s for its claim if the slack allows.
If the source reports that it has no result, the task collects from the partner, which delivers one or answers that it has none.
**Not chosen.** Collecting from the partner in both cases. Its answer would erase `has_exited` from the source's fence, and with it the wait for a stalled disk.
**Tests.** `TestRevokedPartnerOfAnEndedJobIsKeptUntilItHasReported`, `TestPartnerInContactIsAskedIfTheSourceReportsItsResultAsLost` and `TestRestartAwaitsTheClaimOfAResultThatAFencedSourceHasJustOffered`.

## Single causes

| Seed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Ground 110020290 | A job ran on in a gap after a deferral that its cell never learned of, and the ledger requested its stop at the latest start. It ignores the progress of a stopping task, and rejected it by an estimate of a quarter of its work. On real processes, a maintenance that is booked during the gap suffices: rejected in 2 of 2 runs before the fix, and in 0 of 4 after it. | The answer to a stop has the work. | `TestJobThatHasWorkedOutOfContactIsNotRejectedByItsEstimate` |
| Fleet 110013101 | A slow link delivered progress reports 8 s late. The first replaced the profile, so the second lost the time between them, and a running synthetic job was rejected. | No rejection by an estimate while the cell's answers are 3 s late. | `TestLateProgressReportRejectsNoRunningJob` |
| Fleet 110011472 | The claim of a success had waited for the partner, and the rejection was due before the agent repeated it. | The rejection collects from a waiting claim. | `TestRejectionAwaitsTheResultOfAClaimThatHasWaitedForThePartner` |
| Restore 104014536 | A job saved a point between the report of its claim and the refusal. | A discarded claim reports its last point. | `TestPointThatFollowsTheReportOfARefusedClaimIsReported` |
| Pipeline 106000311, after the first fixes | A quarantine fenced a stage but not its producer. The cell missed the fence, and ran both. | A stage stays behind its producers. | `TestStageOnAQuarantinedCellStaysBehindItsProducer` |
| Pipeline 110030659 | A quarantined cell missed its fence as a gap began, and handed the job off. The fence of a connected cell omitted its partner. | It omits only a silent partner. | `TestPartnerDeliversTheResultOfAJobWhoseCellHasMissedItsFence` |
| Restore 113020825 | The first report had the point of a fenced claim, and was lost with its session. | The next one repeats the point. | `TestPointOfAFencedClaimOutlastsAnUnansweredContactReport` |

**Cost.** In the evaluator, the fixes except the last two changed the goodput of six `contacts` scenarios with cuts and late contacts by -0.003 to +0.002.

**Not fixed.** A refused claim is fenced without a stop, so its task can restart before a point arrives that the job has saved during that round trip (fleet 110043866, gaps 110031660 and 110060907).
Waiting for the cell's answer would delay every such restart by a heartbeat, and adopting a stopping instance needs new invariants. It is listed under `late-report-loses-work`.

## Sweeps

The aim was 20,000 clean seeds of each workload. **It was missed.** The seeds begin at 110040000, and ran on four builds from 5efb837c on. Before the fixes, 4,000 seeds had 2 failures with gaps, 3 in the fleet, and none with ground cells.

| Workload | Seeds | Failing seeds | Cause |
| --- | --- | --- | --- |
| Gaps | 22,000 | 110043597 | `rollback-voids-result` |
| | | 110060907 | A point during the refusal of its claim, with no new work |
| | | 110068366 | The cell reported that it had no result, and the second of two overlapping rollbacks returned one |
| Fleet | 20,000 | 110043866 | A point during the refusal of its claim |
| | | 110050426 | A quarantined cell missed its fence, and its partner saved a point after the task had restarted |
| Ground | 20,000 | 110063437 | Two overlapping rollbacks, as above |
| | | 110064177 | A rolled-back cell ran the job beside its partner, which reported first: `late-report-loses-work`. The simulation loses a tenth of the answers to an inquiry |
| | | 110044795 | The check of the leader's clock, after two steps of all clocks. Not traced |
| Pipelines | 2,600 | 110070139 | A stage kept its window when its producer was postponed in a gap, so the estimate counted work that it had not done. No job was suspended; it is listed as a lead |
| Eviction | 3,000 | None | |

**Leads.** None of these runs had a stage that awaited an ended instance, or a violation of a rule on ground cells. On real processes, eight jobs were handed to partners with syncs of 4 s, which began
before or after the handoff. Each was adopted within 2.3 s of contact, left its partner within 15 s, and succeeded. So those three leads are closed without a cause.
