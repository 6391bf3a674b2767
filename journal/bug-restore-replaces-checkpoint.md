# A restore could replace an acknowledged checkpoint by another branch

**Found by** a review of [an earlier fix](bug-restore-misjudges-claims.md), in the code.

**How it showed.** A job's checkpoint is acknowledged, and the servers are lost before a holder learns of that. The job's disk is rolled back, and it runs again under its grant. The restore took that second run if it had more work and all of the checkpoint's outputs.
No output changed, but the job's call had returned, and the task went on from a state that lacked what the job had saved.

**Cause.** `subsumesVersion` compared outputs and work. The promise is that only a descendant replaces a checkpoint. The simulation compared only outputs too.

**Fix.** The exception is deleted. The simulation now also requires that the restored task continues the last acknowledged checkpoint, by the ancestry that the cells have recorded.

**Cost.** If the checkpoint was not acknowledged, the second run's work is discarded for nothing. No inventory tells the two cases apart, so this is part of the limit `restore-discards-unreplicated-work`. [The sweeps](restore-sweeps.md) have its frequency.

**Tests.** `TestRestoreReplacesACopiedCheckpointOnlyByItsDescendant`, which had expected the success, and `TestCheckerFindsARestoreThatReplacesACheckpointByAnotherBranchWithItsOutputs`.
