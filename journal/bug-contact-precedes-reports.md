# The planner acted on a returning cell before its reports

**Found by.** An independent test of the core, in two variants.

**How it showed.** A drain recalled a job that backfill had started, with its confirmed points. A claim was refused for memory that a job had released in the gap, and
lost its last point.

**Cause.** A cell was connected with its first acknowledgement, and its jobs reported one by one, in no order. A start time in the future counted as proof that the job
had not begun.

**Fix.** One `ContactReport` precedes the connection, and its ends precede its claims. A claim that is refused keeps its last point. See
[dispatch-reports](dispatch-reports.md).

**Tests.** `TestDrainAtContactDoesNotRecallAJobThatBackfillHasStarted`, `TestClaimFitsInTheMemoryOfAJobThatHasEndedInTheGap`, `TestClaimThatDoesNotFitKeepsItsLastPoint`
and `TestContactReportListsAJobThatBackfillHasStarted`.
