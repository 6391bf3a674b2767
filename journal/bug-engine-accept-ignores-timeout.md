# The engine ignored the timeout of an accept

**Found** by an independent test of the engine. In process mode, `accept` with an `SO_RCVTIMEO` of 1 s never returned.

**Cause.** gVisor waited without a deadline there, and in a TCP `connect`.

**Fix.** With `16-connection-timeouts.patch` they return `EAGAIN` and `EINPROGRESS`, as on Linux.

**Test.** `TestEngineAppliesSocketTimeoutsToAcceptAndConnect`, which also runs its program on Linux.
