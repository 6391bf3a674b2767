# A restore lost the pins of inputs

**Found by** an independent test of restore.

**Symptom.** After `backup finish`, the input of an unfinished task could be deleted or replaced, or expired. The task failed, or succeeded with other content.

**Cause.** Only a client's call pins an artifact. A forced recovery of the artifact's shard lost the pins of other shards' tasks, and a requeue that a restore repeats had none.

**Fix.** `finish` pins the inputs of all unfinished tasks before expiry resumes, and again afterwards, for an inventory that arrived in between. Until then, a restored shard refuses to delete a complete artifact.

**Cost.** Two scans of the unfinished tasks in `finish`, and deletions wait for it.

**Second case.** A shard that was not restored, or had already finished, let the input of a lost requeue go before an inventory repeated that. Now no pin is lowered while any shard reconciles, and
the shards with every inventory finish only after the others. So one missing cell delays every restored shard.

**What remains.** `restore-delays-pins`. Lost pins return only at `finish`, which is harmless on a restored shard, because that deletes nothing. But another shard may have released a pin at the end of a task that a recovery then undoes.
No complete fix is possible, since the input may be gone before the recovery. Pinning it earlier than `finish` was not tried.

**Test.** `TestNoShardReleasesAPinDuringARestore`, `TestNoShardResumesExpiryWhileAnotherLacksAnInventory`, `TestFinishRestoresThePinsOfAnotherShardsTask` and `TestArtifactIsDeletedOnlyAfterTheRestoreIsFinished`.

**Third fix.** The leader of a restored shard pins the inputs of all unfinished tasks within half a second, and again after the last inventory. A pin is released only once [the archive has the end of its task](archived-calls.md), so a
recovery with that archive undoes no such end. Without one, an input that was already gone stays gone, like [any later change](promises-restores.md). The cost is two more scans.
The expected failure is now the ordinary test `TestRecoveryRestoresThePinsOfAnotherShardsTaskBeforeItsFinish`.
