# The sandbox: one mechanism for root and for an ordinary user

## Problem

A customer's program must be isolated, throttled, frozen for a checkpoint and held to its memory and
storage. All of it must work without root, because the development cluster and the demo have none.

## Options

| Option | Why not |
| --- | --- |
| cgroup v2 (freezer, `cpu.max`, `memory.max`) | An ordinary user needs a delegated subtree. On the development machine the CPU and memory controllers were on v1, so that path could not even be tested as root. |
| bubblewrap | A dependency outside Go, and it neither freezes nor limits. |
| Landlock alone | No PID namespace, so no way to find or kill all of a job's processes. |
| cgroups where possible, signals otherwise | Two behaviors, of which tests would cover one. |

The binary runs itself as process 1 of new namespaces. From there `/proc` lists exactly the job, and the
kernel kills the job when process 1 exits, which it does when the agent's socket closes. The same tests
pass as root and as an unprivileged user. A supervisor's proportional set size was 10 MB.

The price is that limits are polled, so a job can exceed its memory for 50 ms. Its `oom_score_adj` of
1000 makes the kernel choose it over the agent meanwhile.

## What signals get wrong

The first version stopped a job with `kill(-1, SIGSTOP)`.

- `SIGSTOP` is asynchronous, so a pause waits until every thread shows as stopped. A parent in `vfork`
  never does while its child is stopped, and shells, Go and Python use `vfork` all the
  time. The supervisor reads `/proc/PID/syscall`, and counts such a thread as stopped.
- A job can wake itself with a timer that sends `SIGCONT`. The first test of this hung, and the guess
  that detection was broken was wrong: the job really stayed stopped, because the kernel does not rearm
  a periodic timer whose signal is ignored or flushed. A timer that the job keeps postponing does wake it.
  The supervisor killed a job that it found running ten times in one suspension. The same trick inside
  the stopped part of a throttle period was not detected.
- Memory that no process maps is missing from every `/proc/PID` file. Files in `/tmp`, unlinked open
  files and detached System V segments are each counted separately.

## From signals to ptrace

A job that wakes itself draws power that the cell does not have, so detection was not enough.

| Option | Verdict |
| --- | --- |
| The cgroup freezer | Exact, but only where a cgroup is delegated. The hole would stay everywhere else. |
| Filter out every source of `SIGCONT` | `timer_create` takes its signal through a pointer, which a filter cannot read. Denying the call breaks ordinary programs. |
| Charge the job for CPU time used while stopped | Repairs the average afterwards, and not a checkpoint's pause. |
| `PTRACE_SEIZE` and `PTRACE_INTERRUPT` for each stop (chosen) | Only the tracer ends the stop. It needs no privilege beyond the supervisor's user namespace. |

Threads are traced only while stopped, so signals and system calls cost a running job nothing. A suspended job
is no longer polled either. The price is that a job cannot use `ptrace` itself, since a thread has one tracer.

The freezer keeps no list of stopped threads as evidence: a thread that calls `exec` takes over its leader's ID
without any report. It asks the kernel each time, with a request that succeeds only in a ptrace stop.

## Memory between two polls

Some of the kernel's memory appears in no file of `/proc`, so polling never sees it. `RLIMIT_DATA` counts address
space, and would fail programs that reserve more than they touch. So the agent uses a cgroup after all, as a
backstop 64 MiB above the limit, where systemd has delegated one. Polling stays the one mechanism that every host
has. The development machine could not test this, so the driver's tests ran in an emulated Linux 6.1 with cgroup
version 2, as an ordinary user, under Yama's `ptrace_scope=1`. A job that fills socket buffers was killed there, and
no cgroup was left behind.

Storage is still polled. A hard limit needs project quotas or a loop device, and both need root. The filter
refuses a single `fallocate` beyond the limit; many smaller ones, or plain writes, overshoot until the next poll.

## What the polls missed, and what they counted twice

Real programs broke the limits in both directions. A 600 MiB Python job was killed at 1 GiB, because a child of `vfork`
shows its parent's memory. A job that appended 70 MiB on XFS was killed at 100 MiB, because XFS preallocates. Meanwhile
jobs held eight times their limits in files that only a mapping referred to.

The first kind has one cause: a measurement of a running job is no snapshot. A suspected violation is now measured again
while the job is stopped, and only that result kills. `kcmp` finds a shared address space. A file counts up to its end,
and the filter removes every way to allocate past it, so XFS needs no allowance.

| Hidden resource | Options | Choice |
| --- | --- | --- |
| A `memfd` that is only mapped, or queued in a socket | `/proc/PID/map_files` needs the host's root. Refusing the call breaks programs. | The supervisor answers the call with a nameless file in `/tmp`, which the kernel counts exactly. The price is that it cannot be sealed. |
| An unlinked state file that is only mapped or queued | Intercepting `mmap` or `unlink` would let them fail with `EINTR`. | Such a file cannot grow, so it gets the bytes that were neither freed nor visible when it appeared, and at least its mapped length. Growth is the lesser of the drop in free space and the job's own writes, so a neighbor's writes alone never count. |
| A shared anonymous mapping | Resident sizes miss the pages that no process has in its page tables. | It counts at its length, up to the host's total of shared memory. |
| Pipes and sockets | They appear in no file of `/proc`. | The supervisor duplicates the descriptor and asks. That delays a `close` for microseconds, so it does so only when buffers could break the limit. |
| Small files | 100,000 files of one byte took 400 MB under a limit of 64 MiB. | The unused ends of blocks count beyond 4 MiB. |

Without a cgroup, a program written for the purpose can still hide memory: by unmapping most of a shared anonymous mapping
between two polls, in sockets that only a queue refers to, in a thread's private descriptor table, or in other kernel objects.

## A fork is not a vfork

The freezer took any thread that slept in `clone` for a parent in `vfork`. A thread also sleeps there while it copies
700 MiB of page tables, and its child then started untraced: state changed in 26 of 1,147 pauses. Now the flags must
include `CLONE_VFORK`, and a child that shares the thread's memory must exist. `clone3` hides its flags from `/proc`, so the
filter refuses it. The same program then changed nothing in 701 pauses. Native asynchronous I/O is refused, as `io_uring` was.

A stopped thread resumed when its tracer died, a moment before the kernel killed the namespace. `PTRACE_O_EXITKILL` closes that.

## CPU time

A job of 3,000 busy processes, each in its own session, ran for 24 s after a cut and got its cell fenced. The scheduler
divided two cores among 3,000 autogroups, and the agent's was one of them.

| Option | Verdict |
| --- | --- |
| A CPU cgroup | Used where it is delegated. Elsewhere an ordinary user has none, and root would write into another manager's hierarchy. |
| `SCHED_IDLE` | Enough for one session: 3,000 processes stopped within 0.5 s. It has no effect between autogroups. |
| Lower each autogroup's weight | The kernel allows ten changes a second, and the job can undo them. |
| Refuse or fake `setsid` | Breaks programs that kill a process group. |
| Keep the sessions after the 16th off one CPU | The first 16 still left the supervisor 13% of a core, and the stop took 2.2 s. |
| Keep the whole job off one CPU once it has over 16 sessions (chosen) | The stop took 0.3 s, together with a first pass that stops processes before it lists their threads. |

These are single runs on two cores of a busy machine. On a host with one CPU and autogroups, the 17th session is refused.

A job's draw was whatever it had declared. The supervisor now keeps a token bucket of CPU time, filled at 95% of the granted
power divided by a core's. The other 5% cover the bucket's burst, so that the meter's four-second average stays within the grant.
Four busy loops under 1 W then drew 0.93 to 0.94 W, and one loop under 7.5 W drew 6.8 to 7.0 W. The supervisor of a sleeping
job went from 3.0% to 3.6% of a core, and takes 6 to 7% under a limit of 1 W. That time is not charged to the job.

CPU time is the sum of each process's clock and of what its parents have reaped. The kernel records nothing of a child whose
parent ignores `SIGCHLD`, so such a child's time after the last sample is neither metered nor limited. `perf_event_open` would count it,
but Debian and Ubuntu deny that call.

A job at its limit of processes crashed the supervisor of an ordinary user, whose threads counted toward the same limit.
The supervisor now has 64 more.

## A cancelled job's logs

A cancelled task never changes again, so its instance cannot commit a last result. A version that belongs to the
object and not to the task would give the logs three copies, at the cost of a second way to acknowledge data. A
checkpoint before the cancellation would delay it and commit staged outputs. Instead the cell links the log files
into the object's directory, where the reader of a running job's logs already finds them. They have one copy, as
they had while the job ran.

## Resuming a cooperating job

The first version checkpointed every job at any instant, and treated `umbra job checkpoint` as one more
checkpoint. Writing the documentation's example showed the flaw. A job that records step 7 as done and
then commits output 7 skips that output if it is moved in between. With the other order, a
nondeterministic job offers other content for an output that is already committed.

Waiting for the job's next call would make an evacuation depend on the customer's code. Instead, once a
job has called, a capture between calls repeats the previous state tree with the current logs, and
staged outputs enter the result only during a call. The move takes no longer, and the job repeats its
work since the last call. That exposed a second flaw: the ledger counted the repeated work as done, so
the job would have failed as an overrun. A checkpoint now reports the work of the state that it holds.

The same mechanism keeps the logs of a failed attempt. The first cluster test of a retry found them
missing, because only the last attempt's result commits.

An independent test then broke it twice more.

- A job cannot be told from an unmodified program before its first call. Moved during its first step,
  the documentation's own script succeeded without its first output; the documentation had a caveat
  for it. Now a first call from a state that the job did not choose restarts it from nothing. That can
  cost a crash-safe job hours, which it avoids by declaring itself, but it is never wrong. Refusing
  calls from undeclared jobs would have been simpler, and would have broken the job contract.
  That still missed a job whose only call was behind it: it resumed, found its step done, and succeeded without
  its output. A program must name the socket to use it, so the driver now looks for that name in the command, the
  environment and the inputs that they mention. A false match costs progress on a move, never a result. A program
  that builds the name at run time is still caught only by its first call.
- A caller that timed out and went on left its outputs staged, and the next checkpoint committed them
  with the older state. The job is now held stopped from the call until the acknowledgement.

The same test found that descriptors which the agent had inherited reached the job, and that a restore
filled the holes inside a chunk: 16 MB scattered over a 1 GB file came back as 524 MB, over the job's limit.
