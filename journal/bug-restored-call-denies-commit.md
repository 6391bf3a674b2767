# A restored checkpoint call denied its commit

**Found by** an independent test of users' workflows.

**How it showed.** A job in process mode resumed within an acknowledged call. About 0.1 s later, another thread held a removed file open. The call then returned "nothing was committed", although its output was committed.

**Cause.** [An earlier fix](bug-restored-call-precedes-engine.md) made the call wait for the report that the engine runs before it held the job. That report is up to a second late, so the job ran on into a state that cannot be saved.

**Fix.** The call holds the job first, and then waits. A hold no longer delays the engine's launch, and takes effect when the launcher exits.

**Cost.** The whole job, and not only the caller, waits for that report.

**Second cause.** A restored call saves the job again, and denied its commit if that save failed, as on a full disk.

**Second fix.** The driver lists the mailbox's requests before it starts the sandbox. Such a call still waits for the acknowledgement of a new checkpoint, and then succeeds even if the save has failed. That checkpoint repeats the restored state and its outputs, or a later state within the call. Answering at once would be wrong after a restore from a recovery point, which commits nothing.

**Tests.** `TestRestoredCallHoldsItsJobBeforeTheEngineStarts` and `TestRestoredCallSucceedsWithoutANewImage`.
