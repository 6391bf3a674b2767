# A restore posted a cancellation under a second ID

**Found by.** An independent test of the operator's procedures.

**How it showed.** A receiver got one cancellation with two values of `webhook-id`.

**Cause.** The ID depends on the finish time, which the restore set to its own.

**Fix.** The notice of a cancellation has the finish time.

**Test.** `TestRestoreRepeatsTheCancellationOfAJobThatUsedItsGrant`.
