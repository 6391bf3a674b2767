# A restore ran a task again whose failure was final

**Found by.** An independent test of the operator's procedures.

**How it showed.** A task with `retry-on 75` had failed for good, and committed an output. After a restore it ran again, and that output changed.

**Cause.** The restore inferred a retry from the attempts that were left.

**Fix.** It [decides the exit](restored-exits.md) with the function of the live ledger.

**Test.** `TestRestoreDecidesAnExitAsTheLiveLedgerDoes`.
