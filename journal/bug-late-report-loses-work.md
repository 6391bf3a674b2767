# A task gave up work that its cell was about to report

**Found by.** The simulation's [ground truth](ground-truth.md), in four seeds.

**How it showed.** A task restarted from nothing, or was rejected, and its cell then returned with a point or a result.

**Causes and fixes.**

| Seeds | Cause | Fix | Cost |
| --- | --- | --- | --- |
| Fleet 895, eviction 467 | A whole platform missed its contacts and was fenced. The wait for a cell that does not return from a gap applied only if its platform was reachable. | `describeFence` also sets the wait for a silent platform. | The restart is later by the documented wait, at most 5 minutes and half of the slack. |
| Pipelines 44 | A slow link with losses delayed heartbeats and reports by several seconds. The cell stayed connected, so the ledger took the lack of an exit for proof, and rejected the task 3 s before its deadline. | If a cell with a slow link has acknowledged nothing since the job was to stop, the task gets a collecting instance instead. | Without a result, the rejection comes when the cell answers, which can be after the deadline, as for a silent cell. |

**Tests.** `TestTaskOfAPlatformThatIsLostAfterAGapWaitsForItsPoint` and `TestRejectionAwaitsAnExitThatASlowLinkMayBeCarrying`, and the seeds 467 and 44 in `saved_work_test.go`.

**Open**, as `late-report-loses-work` in `TestCellThatReportsLateKeepsItsSavedWork`.

- Fleet 895 now runs further. The last heartbeat of a cell arrives at 12.3 s, and its slow link gives it a timeout of 4.9 s. A drain at 13.4 s fences a dispatched task, since `HasNotBegun` trusts a cell that is
  still connected. The cell never learns of that, and runs the job from 13.9 s to 14.4 s. At 15.9 s the task starts again on that same cell. An attempt to await a fenced cell that has not reported
  failed, because it counts as having reported until its timeout. The restart would have to await an acknowledgement of the fence, which delays every restart by a round trip. That is untried.
- Pipelines 27. A source hands a job off, is rolled back, and finishes the job under its own grant. Its partner is reset. At contact the partner's lost claim is decided at once, and the task
  is rejected after its deadline, although the source's contact report lists the job as ended. The ledger would have to collect from a cell whose handoff it has seen. No fix was tried.
- Pipelines 5005, 5045, 5243 and 5292, restores 5017, 15100499 and 15100717, gaps 9601105 and fleet 9600141 break the same rule. Their causes are not established, and may differ from these two.
