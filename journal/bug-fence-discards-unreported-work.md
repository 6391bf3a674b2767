# A fence discarded the result and the points that its cell had yet to report

**Found by.** An independent test of gaps, and then the ground truth of the simulation.

**How it showed.** A cell was being reset as contact returned. Its task was rejected 4 s before it was back with the result, or resumed on it from the last point before
the gap. Partners, stages and drained cells lost results likewise.

**Cause.** A task waited for a lost cell only if that had reported the exit, and only one path to a rejection waited at all. That was also what remained of [the race
with a report in transit](bug-exit-known-too-late.md). Points and claims of a fenced epoch were refused.

**Fix.** Every rejection waits for a cell that has not reported, and the ledger takes the points and the result of either cell until another instance starts.
[dispatch-reports](dispatch-reports.md) has the costs and what remains.

**Tests.** Those in `planner/fenced_work_test.go` and `planner/offered_results_test.go`, `TestStagesOfACellThatIsLostAtContactCollectTheirResultsInOrder` and
`TestSuccessOfAFencedClaimIsKeptAndOffered`.
