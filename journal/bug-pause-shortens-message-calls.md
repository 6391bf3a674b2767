# A pause shortened message calls

**Found** by an independent test of [the continued calls](bug-pause-shortens-calls.md). A pause shortened a TCP peek with `MSG_WAITALL` by `recvmmsg` or with `SO_PEEK_OFF`, and a `recvmsg` with `MSG_WAITALL` whose later data carried descriptors.

**Cause.** The freezer [repeated only a single peek without an offset](bug-pause-shortens-peek.md). For a `recvmsg`, the kernel overwrites the size of the control buffer before the thread stops.

**Fix of the peeks.** The freezer repeats the whole call or batch. At its entry, it sets the offset back by what the interrupted call had peeked.

**Two attempts for `recvmsg` failed.**

- The system call filter passed each `recvmsg` with `MSG_WAITALL` to the supervisor, which read the size of the control buffer before the call ran. That gave the right size, but a signal can interrupt the wait for the supervisor.
  In a job that was never paused, with a timer of 10 ms, 61 of 100,000 nonblocking calls on ready data returned `EINTR`, against none before, and a send with its receive took 31 µs instead of 6. The continuation that would use the size was therefore not written.
- A continuation compared the credentials of the first part with those of the queued data. It never applied: an interrupted call returns its data without credentials, so the sender is unknown after the stop.
  This showed that a paused call on a socket with `SO_PASSCRED` does not end early, as was believed. It returns no credentials, and may join the data of two senders.

**Tests.** `TestPauseDoesNotShortenAPeekWithAnOffsetOrInABatch`. `TestPauseDoesNotSplitAMessageWithDescriptors` and `TestPauseDoesNotDropTheCredentialsOfAMessage` are expected failures.
