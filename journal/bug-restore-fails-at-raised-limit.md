# A restore failed a job at a limit that had been raised

**Found by.** An independent test of the operator's procedures.

**How it showed.** A job timed out in a gap, after an update had raised its `max_duration`. A restore made it `FAILED`, although its spec showed the new limit.

**Cause.** The label of the result did not say that the exit was a timeout, which is provisional.

**Fix.** It does, and the restore [decides the exit](restored-exits.md) as the live ledger does. The job resumes from its last point.

**Test.** `TestRestoreDecidesAnExitAsTheLiveLedgerDoes`.
