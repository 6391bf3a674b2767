# A full disk failed the request for the epoch in process mode

**Found by** an independent test.

**How it showed.** `GET /epoch` answered 500 with "no space left on device". It did not outside process mode.

**Cause.** Every request left the engine as a file in the mailbox.

**Fix.** The sandbox's root, which is in memory and is built for each instance, has the epoch as the target of a symlink. Process 1 answers from that.
A file could be open in an image, and one in the mailbox would be stale after a restore by an earlier agent. Retrying the write would block the job for as long as the disk is full.

**Cost.** None. A job that started before the upgrade keeps its process 1, and so the earlier behavior.

**Tests.** `TestEpochNeedsNoWriteToTheDisk`. `TestRestoredJobKeepsItsMemoryDescriptorsAndTemporaryFiles` shows that the engine does not cache the link across a restore.
