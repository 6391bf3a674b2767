# The successor of a replaced publisher could be locked out

**Found by** an independent test of the fixes of the clients and of revocation.

**How it showed.** While it was down, a third publisher took its cell for a day. Its cut to 500 W was refused.

**Cause.** Only the first [displaced publisher](bug-displaced-publisher.md) kept a claim, even if it was gone for good.

**Fix.** The telemetry lists the first and the latest seven, and each may take the cell back from a later one. Keeping only the latest would have let two wrong publishers lock the right one out. [Tenures](bug-former-publisher-takes-cell.md) have since replaced that order.

**Test.** `TestDisplacedPublisherTakesItsCellBackUntilAnOperatorFreesIt`.
