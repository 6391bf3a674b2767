# A restored checkpoint call was answered without an image

**Found by** `TestRequestsContinueAfterARestore`, which failed in a few of 100 runs under load.

**Cause.** The restored mailbox delivered the call before the engine had started the job. The pause saved no image and recorded no failure, so the call succeeded.

**Fix.** The call waits until the engine runs.

**Cost.** A call in the first second of an instance can take up to a second longer.

**Test.** `TestRestoredCallHoldsItsJobBeforeTheEngineStarts`.
