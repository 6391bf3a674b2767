# A restore ran a task again whose failure was final

**Found by.** An independent test of the operator's procedures.

**How it showed.** A task with `retry-on 75` had failed for good, and committed an output. After a restore it ran again, and that output changed.

**Cause.** The restore inferred a retry from the attempts that were left.

**Fix.** It [decides the exit](restored-exits.md) with the function of the live ledger.

**Test.** `TestRestoreDecidesAnExitAsTheLiveLedgerDoes`.

**Second fix.** An independent test of that fix found the same for a result that 0.4.0 had stored, whose label has no ancestry. The inference for those now follows `retry-on` too (`TestRestoreFollowsRetryOnForAResultWithoutAncestry`).
Such a label does not show a lack of memory, so a job that its agent ended still counts as retried if the task could get more.
