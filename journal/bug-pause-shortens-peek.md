# A pause shortened a peek

**Found** by an independent test of the continued calls. A throttled TCP `recv` with `MSG_PEEK` and `MSG_WAITALL` returned half of a header.

**Cause.** The freezer assumed that no peek waits for all its data, which is true only of Unix sockets.

**Fix.** It repeats the whole call, until that returns without a stop or a pending signal, or its timeout expires. A peek with `SO_PEEK_OFF`, or within `recvmmsg`, was [fixed later](bug-pause-shortens-message-calls.md).

**Test.** `TestPauseDoesNotShortenAPeek`.
