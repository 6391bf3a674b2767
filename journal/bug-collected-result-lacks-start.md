# A result that was collected after a recall had no start and no cell

**Found by** a tester, who listed it as a lead.

**How it showed.** The task was `SUCCEEDED` without `startedAt` and `cell`.

**Cause.** The fence of a dispatch that had not begun clears the start, and a task that finishes without one loses its cell. The exit corrected only the start of a present dispatch.

**Fix.** `gaps.RecordStart` derives a missing start from the time of the exit and the run time.

**Tests.** `planner.TestResultThatIsCollectedAfterARecallHasItsStartAndItsCell`.

**Cost.** None.
