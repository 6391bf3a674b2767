# A signal during a pause reached the wrong thread

**Found** by an independent test of the sandbox. A drain restarted 5 of 8 throttled Python jobs from nothing, because their `SIGTERM` handlers never ran.

**Cause.** Linux gives a signal for a process to its main thread if it can, and CPython needs that to end a wait. During a pause the signal stayed queued, and the first thread to be resumed took it.

**Fix.** The freezer resumes main threads first, and a process's other threads once its main thread has taken the pending signals. Each resumption reads one more file of `/proc` for each process of a job with threads.

**Two races remained,** as an independent test of that fix found: about one alarm in 1,000 was missed, and now and then a stop signal.
The freezer stopped the main thread first, and now stops it last. Also, a detached thread looks for signals when it next runs, and takes one that has arrived meanwhile.

The stop signal is now immune: if the main thread of a process with several threads has a handler and does not block the signal, it is sent to that thread, with `si_code` `SI_TKILL`.

For a job's own signals, including a stop signal that a shell forwards, the second race is open. The freezer now checks before each thread, which costs a file of `/proc` for each.
In concurrent runs on two busy cores, with an alarm after 13 ms, 8 of 9,461 were missed at first, 5 of 11,528 with the main thread stopped last, and 1 of 11,546 with that check too. A later run of that build under other load missed 5 of 2,760, so the gain is uncertain.
With an alarm after 0.1 ms and 32 threads the check doubles the misses, since it spreads the detachments. Only a thread that stays traced could hand a signal back,
and [tracing makes ignored signals shorten writes](bug-pause-shortens-calls.md).

**An attempt at `pause-misdirects-signals`** did that. Every end of a ptrace stop makes the thread look for signals, but a tracer's exit releases running threads without a stop. A prototype resumed the other threads
with `PTRACE_CONT`, sent each `SIGALRM` that one of them took to the main thread, and ended the tracing thread once all had run. In concurrent runs of 1,000 pauses on busy cores:

| | Detachment | Prototype |
| --- | --- | --- |
| Alarms that reached another thread | 1,242 of 40,000 | 0 of 33,000 |
| Waits that an ignored `SIGCHLD` ended, while a thread started two children at a time | 2 | 113 |

It was rejected, because [the same wakeup](bug-thaw-queues-sigchld.md) shortens writes, which loses data. A signal that is sent again also loses its `siginfo`, and the tracer cannot exit while it continues a call.
Keeping the main thread traced as well might remove the wakeups; that was not tried.

**Test.** `TestSignalDuringAPauseReachesTheMainThread` and `TestStopSignalWaitsForTheMainThread`. `TestSignalAtTheEndOfAPauseReachesTheMainThread` is an expected failure.
