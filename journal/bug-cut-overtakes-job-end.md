# A cut discarded the result of a job that had just ended

**Found by** a [review of the planner](leads-plans.md), and reproduced in virtual time.

**Symptom.** A program exited, and a cut, a preemption or the end of its slack came while the report was in transit. The task was fenced or rejected, and its result was discarded.

**Cause.** One transaction both took the reservation and ended the instance, although the leader cannot tell an ended job from a running one.

**Fix.** A limit or a quota needs only the reservation. The first transaction takes that, and sets `Task.pending_stop`. The cell answers with the job's end, which keeps the instance, or with a `StopReport`, which commits the fence or the rejection. The ledger refuses a pending stop together with a reservation, a move or another epoch.

**Cost.** A stopped job keeps its memory, and its previous decision, until the cell answers or is lost. The field needs version 3 of the directory and an agent with `confirms_stops`; otherwise the stop is immediate.

**Tests.** `TestCutThatOvertakesTheReportOfAJobsEndKeepsItsResult`, `TestConfirmedStopEndsTheInstance`, `TestStopOnSilentCellEndsWithoutAnAnswer` and `TestPendingStopEndsWithItsInstance` in `planner`, and `core.TestPendingStopIsConfirmedOnlyWhileTheJobHasNotEnded`.

**Later.** [Evictions](bug-eviction-overtakes-job-end.md) got the same fix, and a job that is to be fenced now frees its memory at once.
