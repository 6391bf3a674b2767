# A job without a cgroup went on after the host had killed its child

**Found by** the developer of [the same fix for jobs with a cgroup](bug-damaged-instance-commits.md).

**How it showed.** On real processes with `--disable-cgroups`, in a cgroup of 1 GiB that stood for the host, `produce | gzip` succeeded with 15 of 60 rows. A job that checked its worker lost its only attempt. Both now give 60 rows, without a failed attempt, also in process mode.

**Cause.** The count of kills was read only if the command itself had status 137. It was the host's, which includes the kills at the limit of every other container, so acting on each would have restarted healthy jobs.

**Fix.** A cgroup's count of kills is readable without a delegation, and a polled job is in the supervisor's cgroup. Each check of the job's memory reads that count, also before a pause or an exit, and `/proc/vmstat` only if there is no such cgroup.
The count names no victim, so a job takes a kill for its own if it has also lost a process since its last check:

- A known process is gone.
- A process has reaped a child, which raises its count of children's page faults. That covers a child that lived for less than a check.
- A process has a pending `SIGKILL`, as while it frees its memory or is a zombie.

A change of the count makes idle jobs check too, so that a later exit is not taken for an old kill.

**Cost.** A job in which a process ends within about 50 ms of another job's kill restarts too, from its last checkpoint and without using an attempt. A check reads each process's `stat` once more.
A child that lives for less than a check, and whose parent ignores `SIGCHLD`, leaves no trace. Only cgroup version 1 was run.

**Tests.** `TestKillOfAPolledJobsChildIsAHostFault`, which replaces the expected failure. That moved only the command into a cgroup, whereas a host contains the supervisor too. It now also has three endings, and a neighbor that must survive.
`TestKilledChildIsNoticedBeforeItIsReaped`.

**A regression that stays.** An independent test ran a shell loop of short commands beside a service that the kernel killed again and again. The job restarted at 14 of 20 kills, and failed after 36. The fix is kept,
since the old bug committed a wrong result. It is `polled-job-takes-other-kill`.

**Naming the victim** would end that, and no way was found that an agent without a cgroup has. Such an agent is an ordinary user, or is in a container.

| Option | Outcome |
| --- | --- |
| Pass `wait4` to the supervisor, which opens a pidfd for each child before it is reaped, and reads its status later | Tried as far as the interception. With a timer of 10 ms, 50 to 59 of 50,000 calls with `WNOHANG` failed with `EINTR`, against none before, and each took 30 µs instead of 1.2. A shell would miss a child's exit. The status also needs Linux 6.15. |
| Pass `exit_group` to it, and take every other end for a kill | [Hung a correct program](open-issues-security.md). |
| Trace every process | A traced thread [queues its ignored signals](bug-thaw-queues-sigchld.md), which shortens writes. |
| Process accounting or task statistics | Not built: both need a capability on the host. |
| The kernel's process events | Not built: they reach only the host's own namespaces, and an ordinary user only since Linux 6.6. |
| The kernel's log | Not built: it usually needs a capability, and names a process that is gone by then. All jobs have one user, so it does not tell them apart. |
| Shorter intervals | A victim can be reaped within a millisecond, so the reading before a kill cannot be taken on its notification. |
