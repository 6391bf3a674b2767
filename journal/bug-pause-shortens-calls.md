# A pause ended a blocked write with a short count

**Found** by an independent test of jobs. In explicit mode at 4 W, `python3 -u | gzip` committed 3.5 of 4 million lines, and succeeded.

**Cause.** `PTRACE_INTERRUPT` wakes a thread as a signal does, and a call that has transferred some data then returns its count. A program without signal handlers never sees that otherwise.
The same held for `writev`, the sends, `sendfile`, `MSG_WAITALL`, and large reads of the memory devices or by `getrandom`.

**Fix.** When it resumes a thread that is about to return such a count, the freezer injects a call for the remainder, and keeps tracing that thread until the call ends. Every other stop restores the thread's
own registers with the sum, so a real signal with a handler still gives the short count. Waits without a timeout that returned `EINTR` are restarted.

A call that the kernel has rewound has its number in `rax`, which for `write` looks like a count of 1. `rip == rcx` tells the two apart.

It costs one more `ptrace` call for each thread and stop. Waits with a timeout still return `EINTR`: a restart would begin the timeout again at each of ten stops a second. On arm64 nothing is completed,
because the stopped thread's registers no longer identify its call.

**Test.** `TestPauseDoesNotShortenABlockedCall` and `TestPausesDoNotChangeTheDataOfABusyJob`. `TestPauseDoesNotEndAWaitWithATimeout` is an expected failure.
