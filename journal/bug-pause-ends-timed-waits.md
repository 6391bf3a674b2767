# A pause ended the timed waits of a process with threads

**Found** by an independent test of [the continued calls](bug-pause-shortens-calls.md). In a process with several threads, a pause ended `epoll_wait`, `sigtimedwait`, `semtimedop` and socket calls with `EINTR` if they had a timeout.

**Cause.** The freezer completed such a wait by tracing its thread. That was undone for processes with threads, because the kernel queues ignored signals for a traced thread, and they shortened the other threads' writes.

**Fix.** The kernel restarts the wait, untraced, and the freezer keeps its deadline. The first stop after the deadline ends the call with its result for a timeout. If none comes within 100 ms, the supervisor stops the whole job for a moment.
A loop's next call has the same arguments, and must not inherit the deadline. So the restarted call has a tag in the upper half of `orig_rax`, which Linux ignores since 5.14.

**Cost.** Such a wait can end late, as in a single-threaded process, and by up to 100 ms more. After a spurious wakeup at full power, it can run for its whole timeout from the end of the pause.
The extra stop restarts the other threads' waits too, so a job whose long waits keep timing out may get further ones at full power.
A restarted TCP `connect` that reaches its own timeout gives `EALREADY` instead of `EINPROGRESS`. So a `connect` with a timeout stays traced, and its result is corrected (`TestPausedConnectTimesOutWithEINPROGRESS`).

**Still open** is `pause-queues-ignored-signals`. A thread that continues a transfer must stay traced, since the counts have to be added at the call's return. Only tracing every call of every thread would undo the wakeups of the others; that was not tried.

**Tests.** `TestPauseDoesNotEndATimedWaitOfOneOfSeveralThreads`, `TestRepeatedWaitKeepsItsDeadline`, `TestThrottledWaitsNeverEndEarly`, and the cases with threads of `TestPauseDoesNotEndAWaitWithATimeout` and `TestWaitTimesOutAlthoughItIsPausedRepeatedly`.
`TestIgnoredSignalAfterAPauseDoesNotShortenASend` is an expected failure.
