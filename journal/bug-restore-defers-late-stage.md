# The end of a restore deferred a stage after its deadline

**Found by.** The simulation (restore seed 11).

**How it showed.** A stage with an adopted checkpoint was deferred 5 s after its deadline, and rejected by the next transaction.

**Cause.** The restore unblocked it with a deferral, whatever the time.

**Fix.** It defers or rejects it.

**Test.** `TestRestoredStageIsNotDeferredAfterItsDeadline`.
