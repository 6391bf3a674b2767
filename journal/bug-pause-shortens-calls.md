# A pause ended a blocked write with a short count

**Found** by an independent test of jobs. In explicit mode at 4 W, `python3 -u | gzip` committed 3.5 of 4 million lines, and succeeded.

**Cause.** `PTRACE_INTERRUPT` wakes a thread as a signal does, and a call that has transferred some data then returns its count. A program without signal handlers never sees that otherwise.
The same held for `writev`, the sends, `sendfile`, `MSG_WAITALL`, and large reads of the memory devices or by `getrandom`.

**Fix.** When it resumes a thread that is about to return such a count, the freezer injects a call for the remainder, and keeps tracing that thread until the call ends. Every other stop restores the thread's
own registers with the sum, so a real signal with a handler still gives the short count. Waits without a timeout that returned `EINTR` are restarted.

A call that the kernel has rewound has its number in `rax`, which for `write` looks like a count of 1. `rip == rcx` tells the two apart.

It costs one more `ptrace` call for each thread and stop. On arm64 nothing is completed, because the stopped thread's registers no longer identify its call; no arm64 host was available, so that has no test.

**Waits with a timeout** cannot simply restart, since the timeout would begin again at each of ten stops a second. The freezer repeats the call, keeps a deadline, and ends the call then with its result for a timeout.
The kernel does not tell when the call began. Samples of each thread's voluntary context switches bound that time, so a wait ends up to one sample late, or later if a spurious wakeup changed the count.
One case errs the other way, and was not seen: a thread wakes after a sample, and is stopped within its next blocking call before it sleeps. A socket's timeout excludes the stops,
because a program that retried after `EINTR` would otherwise time out on its own suspended peer. A breakpoint at the call's return would leave the call undisturbed, but a fork copies it, and it changes the job's handling of `SIGTRAP`.

**Message calls,** found by an independent test of this fix. `sendmmsg` and `recvmmsg` continue with the last message and then the rest. A `recvmsg` with a control buffer continues with data that carries no descriptor.
For the rest no fix is possible after the stop: the kernel has overwritten the buffer's size.

**What these fixes broke,** as another independent test found:

| It showed as | Cause | Fix and test |
| --- | --- | --- |
| A job hung in `execve`, and escaped its power limit. | The call waits until its traced threads are reaped, while their tracer waited for its lock in `PTRACE_SEIZE`. | Another thread reaps. `TestExecCompletesWhileOtherThreadsContinueTheirCalls` |
| A reset connection looked like the end of its data. | The remainder consumed the socket's error. | It first waits with `ppoll`. `TestContinuedTransferLeavesAConnectionResetToTheNextCall` |
| An ignored `SIGCHLD` shortened another thread's write. | The kernel queues such a signal for a traced thread, and may wake any thread for it. | Undone for a process with several threads, whose timed waits now [restart untraced](bug-pause-ends-timed-waits.md). It remains possible while one thread continues a transfer and another begins one. Tracing every call of every thread would prevent it. |

**Test.** `TestPauseDoesNotShortenABlockedCall`, `TestPausesDoNotChangeTheDataOfABusyJob`, `TestPauseDoesNotEndAWaitWithATimeout`, `TestWaitTimesOutAlthoughItIsPausedRepeatedly` and `TestPauseDoesNotShortenAMessageCall`.
`TestPauseDoesNotSplitAMessageWithDescriptors` is an expected failure.
