# A move that a gap interrupted stopped its job until contact

**Found by** a tester, on real processes.

**How it showed.** A cell was drained 2 s before a gap of both links. Its job waited in `umbra job checkpoint --local` for the whole gap, and the task was rejected.

**Cause.** Without a session, only a paused move was given up. A pre-copy was repeated for the whole gap, and a move that has begun replaces all other commits of its job.
The same mistake was in the request that follows a stop signal: it was left to the final checkpoint of a move that could not proceed. After an abort, every later `--local` call of that instance needed the servers too.

**Fix.** After 3 s without a session, any move that was not reported returns to pending, and begins again at contact. A request is left to a move only while that exists and can proceed (`awaitsFinalCheckpoint`).
The pending move stays, so that a job which is about to be evicted in the gap still gets its signal.

**Tests.** `core.TestPrecopyThatAGapInterruptsBlocksNoLocalPoint` and `TestLocalRequestAfterAStopSignalIsAnsweredOutOfContact`.

**Cost.** A pre-copy to a neighbor no longer continues through a gap. Its receiver keeps the chunks that it has.
