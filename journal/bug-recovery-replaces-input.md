# A task ran with another artifact of its input's name

**Found by** an independent test of recovery.

**How it showed.** A forced recovery lost an upload that a waiting task of another shard needed. The name was uploaded with other content, and the task succeeded with that.

**Cause.** `locateInput` resolved the name, and ignored `Input.digest`.

**Fix.** It compares the digests, and the task fails if they differ.

**Cost.** None.

**What remains.** `recovery-replaces-legacy-input`: a task from before version 3 has no digest. Comparing the times of its submission and of the upload, which two shards' clocks set, was not tried.

**Test.** `TestInputIsNotLocatedInAnotherArtifactOfItsName`.
