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

Socket and pipe buffers appear in no file of `/proc`, so polling never sees them. `RLIMIT_DATA` counts address
space, and would fail programs that reserve more than they touch. So the agent uses a cgroup after all, as a
backstop 64 MiB above the limit, where systemd has delegated one. Polling stays the one mechanism that every host
has. The development machine could not test this, so the driver's tests ran in an emulated Linux 6.1 with cgroup
version 2, as an ordinary user, under Yama's `ptrace_scope=1`. A job that fills socket buffers was killed there, and
no cgroup was left behind.

Storage is still polled. A hard limit needs project quotas or a loop device, and both need root. The filter
refuses a single `fallocate` beyond the limit; many smaller ones, or plain writes, overshoot until the next poll.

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
