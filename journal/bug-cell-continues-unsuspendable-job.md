# A cell let a job that forbids suspension continue

**Found by.** An independent test of [the ledger's fix](bug-unsuspendable-job-is-resumed.md).

**How it showed.** A recorder outlasted its reservation in a gap. It ran for a moment every few seconds, reached its exit, and succeeded with gaps in its data.

**Cause.** Only the ledger had the rule. A cell suspends with the least CPU quota, and it also returned the power after a cut that began and ended out of contact.

**Fix.** The cell halts such a job 2 s after it has lost its power (`enforceContinuity`). A later grant or exit ends the instance as a planned interruption, without a result.
Ending it at the 2 s would have been simpler, but a job in process or automatic mode can still be saved while it is halted.

**Cost.** The ledger counts the 2 s until the commit of an extension, and the cell until its arrival. An extension that is in transit at that time restarts the job.

**Test.** `TestJobThatForbidsSuspensionCommitsNoExitAfterItsInterruption` and `TestJobThatForbidsSuspensionContinuesOnlyOnAPromptExtension`.
