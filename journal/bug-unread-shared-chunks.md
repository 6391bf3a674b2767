# A large checkpoint was acknowledged on chunks that nobody had read

**Found by** an independent test of the known issues.

**Symptom.** One chunk of an 80 MiB state was corrupted on two holders. Three more checkpoints were acknowledged with three copies each, and the loss of the third cell then destroyed the last one.

**Cause.** Above 64 MiB, a writer read the chunks that a version shares with older ones only once after a restart, to keep a move's pause short.

**Fix.** Every version has all of its chunks read before its receipt. The store remembers the chunks that a pre-copy or a precapture has read, until the next checkpoint and
for at most 10 minutes, so the pause that follows them reads nothing twice. One flag for the whole object would not do: a precapture reads no output, and each part of a pre-copy only some of the state.

**Cost.** Each holder reads a large state from its disk once for every checkpoint or recovery point. A job's own call waits for that, and so does a handoff without a pre-copy. The read may
come from the page cache, so damage beneath a cached page is still left to the scrub.

**Tests.** `checkpoint.TestLargeCheckpointReplacesSharedChunkThatIsCorrupt`; `TestHandoffDoesNotRereadWhatItsPrecopyHasChecked` guards the pause.
