# A peek in the engine repeated bytes

**Found** by an independent test of the engine. In process mode, `recv` with `MSG_PEEK` and `MSG_WAITALL` returned `abcdabcd` where the peer sent `abcd` and later `efgh`.

**Cause.** gVisor's loops for `MSG_WAITALL` advanced the destination, and then peeked from the head of the queue again. The continuation after a pause did the same.

**Fix.** With `14-peek-streams.patch`, a TCP peek fills the buffer from its start each time, until the buffer is full, the input ends or the timeout expires. A peek at a Unix stream returns what is queued, as on Linux.
It saw only the first queued write, and now covers them all. Images are unchanged.

**Test.** `TestPeekInTheEngineReturnsEachByteOnce`, which also runs its program on Linux.
