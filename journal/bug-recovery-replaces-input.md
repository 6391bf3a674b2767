# A task ran with another artifact of its input's name

**Found by** an independent test of recovery.

**How it showed.** A forced recovery lost an upload that a waiting task of another shard needed. The name was uploaded with other content, and the task succeeded with that.

**Cause.** `locateInput` resolved the name, and ignored `Input.digest`.

**Fix.** It compares the digests, and the task fails if they differ.

**Cost.** None.

**Second case.** A task from before version 3 has no digest. It now fails if the artifact was created after its submission, and after a later restore, which the artifact's id shows. The times alone would fail tasks whenever two shards' clocks differ.
Such a task fails even if the same content is uploaded. An upload that replaces lost copies has a checked digest, and keeps the artifact's creation time. `ReadInput`, which is all that an agent of 0.1.0 calls, has the same check.

**Test.** `TestInputIsNotLocatedInAnotherArtifactOfItsName` and `TestUploadReplacesAnArtifactWithoutCopies`.
