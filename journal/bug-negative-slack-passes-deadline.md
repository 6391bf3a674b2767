# A negative slack let a profile end after its deadline

**Found by** another developer's sweep, in Pipeline seed 110030288 at 5efb837c.

**How it showed.** The ledger refused the start of a borrower, whose lease the same transaction had revoked for a quota that its tenant did not have.

**Cause.** The task had been submitted while the clocks were an hour ahead, and was requeued afterwards. Its initial slack was therefore negative, and so was the allowance for a move, which is at most half of that.
The lease then ended after the deadline, and the reconciliation blames any such excess on the quota.

**Fix.** The initial slack is at least 0. That seed passes with it.

**Test.** `estimates.TestInitialSlackIsZeroAfterAStepOfTheClocks`.

**Cost.** None.
