# A requeued task continued on another input

**Found by** independent tests of the clients and of the whole system. A task checkpointed and failed. Its artifact was replaced by one of the same size, or its producer expired and was submitted again.
After a requeue it succeeded with half of each content.

**Cause.** An input recorded only its artifact's size and kind, and a producer was looked up by its request ID alone.

**Fix.** An input records the artifact's digest, which a requeue compares. A task from before that field is refused if the artifact was uploaded after its submission.
A task that has run is also refused if its producer is now another task.

**Cost.** 66 bytes in the spec for each artifact, from version 3 of the directory.

**Tests.** `TestRequeueRequiresTheContentOfItsInputs` and `TestInputWithoutDigestIsReplacedByAnyLaterUpload` in `server`, and `TestRequeueIsRefusedIfTheProducerIsAnotherTask` in `planner`.
