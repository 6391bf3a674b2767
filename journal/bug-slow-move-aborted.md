# A slow move was aborted again and again

**Found by** an independent test of checkpoints.

**Symptom.** One receiver of a drain was full of jobs and took a sixteenth of the link. Every attempt was aborted after 94 s, so the job never left.

**Cause.** The timeout was fixed at the start from the wire time. It ignored further rounds, outputs, entries and disk time, and the planner could not tell a slow move from a stalled one.

**Fix.** The source reports every 5 s while a transfer of the move runs, and the planner then extends the move, with as much of its heat as stays free. A stalled transfer fails by itself after 10 s, and a receiver without heat gets no extension. A capture that sends nothing meanwhile is still bound by the timeout.

**Tests.** `planner.TestMoveOutlastsItsTimeoutOnlyWhileItsSourceReportsTransfer` and `core.TestSourceReportsLongTransferOfMove`.
