# A restore let a cancelled job succeed

**Found by.** An independent test of the operator's procedures.

**How it showed.** A job was cancelled in a gap, and finished on board under its reset epoch. After a restore it had succeeded.

**Cause.** A version of a higher epoch than that of the cancellation shows that the task went on. The notice had the dispatched epoch, which is below both grants.

**Fix.** The notice has the highest granted epoch.

**Test.** `TestRestoreRepeatsTheCancellationOfAJobThatUsedItsGrant`.
