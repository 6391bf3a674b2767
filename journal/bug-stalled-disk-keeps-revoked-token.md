# A server with a stalled disk accepted a revoked token

**Found by.** An independent test of the operator's tools.

**How it showed.** With one follower's file system frozen, a revoked operator token cancelled a task and drained a cell through it, for as long as the stall lasted.

**Cause.** A new directory took effect only after its save had returned. A failed save was handled, but not a blocked one. Nodes saved their credentials in the same order.

**Fix.** `durable.BoundedWriter` runs one write at a time, and stops waiting for it. A directory takes effect after 0.5 s at the latest, and is saved once the disk answers. A node applies revocations before it writes.

**Test.** `TestStalledWriteNeitherBlocksItsCallerNorOverlapsAnother`. Freezing a file system needs root, so only the finder's reproduction covers the whole server.
