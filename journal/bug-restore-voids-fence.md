# A restore rejected a job that had succeeded, because another platform was in its gap

**Found by.** An independent test of the operator's tools.

**How it showed.** The result was on a connected cell at `backup finish`, and was deleted.

**Cause.** A restore adopts a result only with as many copies as its checkpoint, and asked for none while a holder was out of contact. It also voided the record by which
a fenced result is collected.

**Fix.** The record survives the restore. The cell keeps and offers its result during the reconciliation, and the task collects it at the end if it has not adopted it.
Making `backup finish` wait for the copies would hold every job for an orbit.

**Tests.** `TestResultThatARestoreHasNotAdoptedIsCollected` and `TestInventoryFollowsTheCaptureOfAFencedResult`.
