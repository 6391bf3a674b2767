# A stopped job kept its decision while its cell's answer waited

**Found by** the promise checker, in the mission on 640 cells: 58 and 229 silent slowdowns (P1) in [two runs](transfer-queue.md#question-for-a-machine-of-32-cores).

**Cause.** `RequestStop` takes a job's power, and leaves its decision until the cell's `StopReport`, because a rejection would discard a result whose report is in transit.
All reports shared one list, which had up to 98,000 behind a saturated loop. The promise therefore depended on the length of a queue.

**Attempts.**

| Change | Result |
| --- | --- |
| Cells take turns in the queue, and reports that have waited for 500 ms get a slice of 16 ms | Kept: a contact no longer delays other cells. It is not enough. When all 40 platforms regained contact a second before a cut, at 620 requests/s, each stop waited behind its own cell's backlog, and there were 26 violations. The two that were traced waited 9 s, with deadlines over 300 s away. |
| Serve a `StopReport` first | Not built. It would overtake its cell's contact report and inventory. Taking the cell's earlier reports along gains nothing when every cell has a stop. |
| Defer the task once its connected cell has not answered for 2 s | Kept. The instance stays, so a late result still counts. It costs a further decision only for a late answer. |
| Run that deferral from the task's deadline timer too | Kept. As a retry, it waited behind every overdue one. After an outage of 35 s on 640 cells there were 227 violations; the one that was traced had its deadline 79 s away. That this was their cause is an inference from the source. |
| Within 30 s of the deadline, decide `ACCEPTED_WITH_CHANGES` with a suspension instead | Kept. A deferral must end in a rejection 3 s before the deadline, whatever the cell may still report, but an acceptance need not. A job that had in fact finished keeps that decision. It was shown on real processes with a paused agent, and not again on 640 cells. |

**Tests.** `TestStoppedJobIsDecidedAlthoughItsReportWaitsInTheQueue`, `TestStoppedJobIsDecidedAheadOfOverdueRetries`, `TestDeferralOfAStoppedJobKeepsItsLateResult`, `TestBacklogOfOneCellDelaysOnlyItsOwnReports` and `TestLateReportsGetMostOfTheLoop`.
`TestStoppedJobNearItsDeadlineIsDecidedAlthoughItsReportWaits` has the last row.
