# CPU time that no limit held

**Found** by a review of the known issues. The short-lived children of a 1 W job that ignored `SIGCHLD` used 2.7 W. The supervisors of 20 suspended jobs used 1.3 W on a cell with 0.2 W.

**Cause.** The kernel adds the time of such a child to no other process, so samples miss it. The monitors of memory and storage woke 25 times a second during a stop.

**Fix.** An inherited task clock of `perf_event_open` is a lower bound of the CPU time of every job; the children now use 0.67 W. Intercepting `exit_group` would have needed no such permission,
but a signal could then fail that call. At first the clock applied only to a job that was seen to ignore `SIGCHLD`, but `SA_NOCLDWAIT` does not show in `/proc`.
The clock includes interrupts and steal time, so the host's share of those is deducted, up to 20%. The monitors wait for the end of the stop, which leaves 0.18 W.

Saves and transfers are still outside every budget: four images of 300 MiB took 11 s of CPU time, which 0.2 W pays for in 7 minutes. [One fix was tried](bug-saves-exceed-power.md).

**Test.** `TestCPUTimeIncludesChildrenThatNobodyReaps` and `TestLimitMonitorSleepsWhileItsJobIsStopped`. `TestSaveStaysWithinThePowerOfItsJob` is an expected failure.
