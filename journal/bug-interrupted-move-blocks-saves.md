# A move that a gap interrupted stopped its job until contact

**Found by** a tester, on real processes.

**How it showed.** A cell was drained 2 s before a gap of both links. Its job waited in `umbra job checkpoint --local` for the whole gap, and the task was rejected.

**Cause.** Without a session, only a paused move was given up. A pre-copy was repeated for the whole gap, and a move that has begun replaces all other commits of its job.

**Fix.** After 3 s without a session, any move that was not reported returns to pending, and begins again at contact.
The pending move stays, so that a job which is about to be evicted in the gap still gets its signal.

**A job with a stop signal** waits in its last call until the move commits, and so for a whole gap. A first fix answered a `--local` call after the signal on board. A tester showed that no real program reaches it: that call never returns,
and a signalled instance may not finish its task. It was removed. Instead, no move begins whose signal a planned gap may follow, if the job would then miss a deadline that it meets in place (`wouldMissDeadlineInGap`).
Not tried: restarting the job on board from its last call, under its grant for a reset. After an unplanned loss of contact, such a job therefore still waits.

**Tests.** `core.TestPrecopyThatAGapInterruptsBlocksNoLocalPoint` and `planner.TestJobGetsNoStopSignalBeforeAGapThatWouldCostItsDeadline`.

**Cost.** A pre-copy to a neighbor no longer continues through a gap. Its receiver keeps the chunks that it has. A drain waits for a job that gets no signal.
