# A child's exit around a pause ended another thread's wait

**Found** by an independent test of the core. In a throttled job whose second thread started children, 16 of 70 calls of `epoll_wait` returned `EINTR`, although no handler ran.

**Cause.** The kernel queues an ignored `SIGCHLD` if the thread that forked is traced. If that thread has stopped, it wakes another for the signal, whose call the freezer cannot restart unless it traces that thread too.
The freezer resumed children before the threads of their parent, and stopped a forking thread before it traced the remaining ones.

**Fix.** A child stays stopped until the thread that forked it has been resumed, and a process's other threads until its main thread has.
A freeze first stops the sleeping threads without children, then traces the rest, and then stops those. A running thread may be in a fork, which an interruption does not end.

Tracing all threads before stopping any was not enough: 6 of 10 runs of the test failed on busy cores. A thread that had yet to run since the previous pause took the signal for which another had been woken, so that one returned without a stop.

**Cost.** Each freeze reads two more files of `/proc`, and each thaw one, for each thread of a process with several.

**Remaining windows** belong to `pause-queues-ignored-signals`. They are known from reading, and each needs a child that exits while its parent thread is traced: a child that is born and exits within the freeze of its parent,
a child of `vfork`, which must run before its parent can stop, and a child that is killed during the thaw.
Python's `subprocess` causes this `EINTR` without any pause, because it blocks signals around `vfork`: at full power, every wait of the same program returned it.

**Test.** `TestChildExitAroundAPauseDoesNotEndAWait`.

## Two further windows

CI failed that test once. With eight copies on eight busy cores, it failed in 14 of 112 runs.

- A freeze read a thread's children, and then its state. A thread that forked between the two reads was asleep in `waitpid`, counted as childless, and stopped before the others were traced. The freeze now repeats both reads once it traces the thread.
- A traced child that had exited counted as stopped. Its parent gets the `SIGCHLD` only when the tracer collects the exit, which the reaper's own thread could do in the middle of a thaw. Such a child now delays the end of the freeze.

With both changes, 0 of 216 runs failed, in batches that alternated with the old code. They were not measured apart. The test is unchanged.
