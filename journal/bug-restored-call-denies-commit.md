# A restored checkpoint call denied its commit

**Found by** an independent test of users' workflows.

**How it showed.** A job in process mode resumed within an acknowledged call. About 0.1 s later, another thread held a removed file open. The call then returned "nothing was committed", although its output was committed.

**Cause.** [An earlier fix](bug-restored-call-precedes-engine.md) made the call wait for the report that the engine runs before it held the job. That report is up to a second late, so the job ran on into a state that cannot be saved.

**Fix.** The call holds the job first, and then waits. A hold no longer delays the engine's launch, and takes effect when the launcher exits.

**Cost.** The whole job, and not only the caller, waits for that report.

**Open.** A restored call still saves the job again, and denies its commit if that save fails: on a full disk, or if the job becomes impossible to save before the launcher exits. To answer from the restored image, the driver would have to tell restored requests from new ones. That fix was not reached.

**Tests.** `TestRestoredCallHoldsItsJobBeforeTheEngineStarts`, and the expected failure of `TestRestoredCallSucceedsWithoutANewImage`.
