# A restore lost the pins of inputs

**Found by** an independent test of restore.

**Symptom.** After `backup finish`, the input of an unfinished task could be deleted or replaced, or expired. The task failed, or succeeded with other content.

**Cause.** Only a client's call pins an artifact. A forced recovery of the artifact's shard lost the pins of other shards' tasks, and a requeue that a restore repeats had none.

**Fix.** `finish` pins the inputs of all unfinished tasks before expiry resumes, and again afterwards, for an inventory that arrived in between. Until then, a restored shard refuses to delete a complete artifact.

**Cost.** Two scans of the unfinished tasks in `finish`, and deletions wait for it.

**What remains.** `restore-delays-pins`, for which no fix was tried. The pins return only at `finish`. Before that, expiry pauses for a day at most, and a shard that was not restored neither pauses expiry nor refuses a deletion.

**Test.** `TestFinishRestoresThePinsOfAnotherShardsTask` and `TestArtifactIsDeletedOnlyAfterTheRestoreIsFinished`.
