# A second ingest was dropped with the answer to the first

**Found by.** An independent test of the fixes, on real processes.

**How it showed.** A file was ingested, its artifact was deleted, and the file was ingested again before the agent had the first answer. The command succeeded, and neither the spool nor the cluster had the file.

**Cause.** Both ingests share one entry of the spool, which the agent removed on the answer to either.

**Fix.** An entry is removed only if it still has the ingest ID that was answered. A lock on the spool makes that comparison and the removal one step.

**Test.** `TestAnswerToAnEarlierAddRemovesNoLaterOne`.
