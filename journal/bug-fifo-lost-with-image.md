# A job lost its FIFO when it left process mode

Found by an independent test of ordinary jobs. A job created a FIFO, took a checkpoint and failed, and its second attempt did not find the FIFO.

**Cause.** The engine keeps a FIFO in its own memory. A job that left the engine resumed from its files without its image.

**Fix.** A job no longer leaves the engine, and each of its checkpoints has an image; see [bug-engine-changes-results.md](bug-engine-changes-results.md).

**Test.** `TestImageKeepsAFIFO` guards the path that remains. It was written after the fix.
