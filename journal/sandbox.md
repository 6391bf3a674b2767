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

Only the chosen design was built: the binary runs itself as process 1 of new namespaces. From there
`kill(-1)` reaches exactly the job and races with no `fork`, `/proc` lists exactly the job, and the kernel
kills the job when process 1 exits, which it does when the agent's socket closes. The same tests pass as
root and as an unprivileged user. A supervisor's proportional set size was 10 MB.

The price is that limits are polled, so a job can exceed its memory for 50 ms. Its `oom_score_adj` of
1000 makes the kernel choose it over the agent meanwhile.

## What signals get wrong

- `SIGSTOP` is asynchronous, so a pause waits until every thread shows as stopped. A parent in `vfork`
  never does while its child is stopped, and shells, Go and Python use `vfork` all the
  time. The supervisor reads `/proc/PID/syscall`, and counts such a thread as stopped.
- A job can wake itself with a timer that sends `SIGCONT`. The first test of this hung, and the guess
  that detection was broken was wrong: the job really stayed stopped, because the kernel does not rearm
  a periodic timer whose signal is ignored or flushed. A timer that the job keeps postponing does wake it.
  The supervisor kills a job that it finds running ten times in one suspension. The same trick inside
  the stopped part of a throttle period is not detected.
- Memory that no process maps is missing from every `/proc/PID` file. Files in `/tmp`, unlinked open
  files and detached System V segments are each counted separately.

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
- A caller that timed out and went on left its outputs staged, and the next checkpoint committed them
  with the older state. The job is now held stopped from the call until the acknowledgement.

The same test found that descriptors which the agent had inherited reached the job, and that a restore
filled the holes inside a chunk: 16 MB scattered over a 1 GB file came back as 524 MB, over the job's limit.
