# An evacuation rejected a job just before its end

**Found by.** The demo's test, in 3 of 19 runs. It had failed so before, and the failure was put down to a busy host.

**How it showed.** A job with 1 ms of work left, or 2.3 s, was moved off a degraded cell and rejected, although the cell lived for 8 s more. Whether the demo failed depended on whether that one task had been placed on the failing cell.

**Cause.** A job with no target is saved and deferred, but no task may be deferred within 3 s of its deadline, so the save ended in a rejection.

**Fix.** Within 5 s of its deadline, a job whose reservation finishes it leaves a failing cell only for a target. If the cell dies first, it loses its unsaved work, which only a requeue could have used.

**Test.** `TestJobWithoutATargetFinishesOnItsFailingCellJustBeforeItsDeadline`.
