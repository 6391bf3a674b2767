# Limits by the kernel, and one supervisor for each agent

## Problem

Each job had a Go supervisor as its process 1, which polled `/proc` and throttled with ptrace ten times a second. A comparison with Slurm
showed 1.4 cores and 520 MB for 60 sleeping jobs. The stops also interrupted system calls, which only amd64 can complete.

## Design

| Need | Chosen | Rejected |
| --- | --- | --- |
| Throttle and suspend | The CPU quota, which wakes no thread | The cgroup freezer wakes threads as a signal does. |
| Watchdog | One supervisor outside all namespaces | A sleeping supervisor for each job: 60 Go runtimes took 490 MB, and the target leaves 0.8 MB for each. A leaner one was not built. |
| Process 1 | A `CLONE_VM` child that runs a list of system calls, and then executes 30 instructions | `/bin/cat` cannot mount `/proc` or report exits. C would need cgo. |
| Find a job's processes from outside | Compare the size of its `/proc` with the known processes, and follow `children` on a difference | `cgroup.procs` does not exist in the fallback. A scan of the host's `/proc` grows with other jobs. |
| Idle jobs | One timer reads each job's CPU counter, and only a change causes checks | |
| Library | `opencontainers/cgroups`, without `Apply`, which writes to the ancestors of a cgroup | |

Both limiters now bound CPU time. The fallback used to stop a job for a share of the wall time too, even a sleeping one.

Each write of a quota starts a new period, and a stop needs the quota removed, since a thread must run to stop. A job that calls for
checkpoints in a loop would gain CPU time from that. The fallback's token bucket therefore also runs over the cgroup's counter.

## Results

`bench/cell-cost`, three alternating runs on an idle machine. The four tests ran at once, each on six cores of its own, and shared one disk.

| | Before | After | Slurm | Target |
| --- | --- | --- | --- | --- |
| 60 sleeping jobs: cores | 1.39 to 1.45 | 0.0076 to 0.0077 | 0.0021 to 0.0026 | 0.01 |
| Their memory, MB | 519 to 523 | 44 to 45 | 81 to 84 | 80 |
| 60 throttled jobs: cores of overhead | 2.84 to 2.89 | 0.073 to 0.086 | | 0.1 |
| Short jobs a second | 88, 94, 99 | 162, 182, 202 | 61 | 183 |
| Slot use with jobs of 1 s | 0.70 to 0.74 | 0.81 to 0.83 | 0.48 to 0.49 | 0.95 |

Two changes were measured by themselves, in single runs on a busy host:

- Process 1 first kept sharing the supervisor's memory. That costs nothing, but `/proc` shows the memory once for each job, so the sum read 1,369 MB. With the exec it read 53.
- Sampling when each thread fell asleep took 38% of the supervisor's time. One budget for all jobs lowered the throttled overhead from 0.25 to 0.12 cores. A timed wait that a pause interrupts can now end later.

## What prevents the last two targets

Bare namespaces take 5 CPU-ms, so six cores could start 1,200 jobs a second. A profile of short jobs on a busy host has 40 CPU-ms for each:

| Part | Share |
| --- | --- |
| Namespaces and mounts | 17% |
| The rest of the supervisor, with 3% for cgroups | 23% |
| The workspace, the logs and the socket | 15% |
| The exit record, the result and its copies | 19% |
| The servers, the rest of the agents, the job and the benchmark | 26% |

About 14%, spread over these, is ext4 searching for an inode that was not recently deleted. The next steps are fewer files for a job without
data, and a prepared root that each sandbox clones.

Slot use is bound by latency, and in the benchmark also by its length. These runs of 699470c5 had the benchmark's 64 slots, on three cores of a busy host with the data in memory. The times are from the tasks' records, as means for each cell.

| Jobs of 1 s for each slot | Slot use | A first job, from its start to its exit | A later one | From an exit to the next start | Jobs of a cell |
| --- | --- | --- | --- | --- | --- |
| 10, as in the benchmark | 0.850, 0.835 | 1.26 to 1.41 s | 1.04 to 1.08 s | 28 to 100 ms | 155 to 163 |
| 50 | 0.916 | 1.22 to 1.29 s | 1.05 to 1.06 s | 20 to 24 ms | 797 to 804 |

- The target allows 53 ms for each job. The long run spends 54 ms between the start's commit and the exit, on the schedule's delivery and the sandbox, and 22 ms on the result's copies and the next commit. That alone limits it to 0.93.
- The first 64 starts compete for the cores, which costs 0.2 to 0.35 s once.
- A cell that is slightly faster takes more than its 160 jobs, and so begins an eleventh round of which most slots are empty. With the burst, that is the step from 0.92 to 0.84, and the first explanation had missed it.

A successor starts only after the exit and its own start have committed. The target needs a successor whose sandbox is built ahead and which the cell starts by itself. [Dispatch](dispatch.md) does that only out of contact, and it was not extended.
With the data on the shared disk and other load on those cores, three runs gave 0.64 to 0.77. On an idle machine, the benchmark gave 0.880 to 0.886 at 9a95d0d0, and Slurm 0.49.

## Isolation that changed results

- **An overlay on `/usr`** gave each job its own locks, but kept stale entries after an upgrade of the host. A remount drops only unused entries.
  The directories are now bind mounts, and the supervisor emulates `flock` on them. Intercepting `fcntl` would slow every SQLite transaction, so record locks on devices stay shared.
- **A process that is not dumpable** hides `/proc/PID/fd` from an agent without root. `fdinfo` and `pidfd_getfd` need only the right to trace.
  Faking the `prctl` would have missed programs that are not readable.
- **Runtimes** find their limits through `mountinfo`, so real cgroups are mounted, and constant files cover them. That works in the fallback too.
- **Open MPI** failed in process mode even with a topology, because the engine's `SIOCGIFADDR` returned no address family.

## Wrong guesses

- A root sometimes could not be made read-only. The process 1 of another job had inherited a descriptor that was open for writing.
- A job that filled `/tmp` got `ENOSPC` and was not killed: `/tmp` was smaller than the cgroup's limit, and no sample of `memory.stat` exceeded `memory`. Both now have one size.

## Other kernels

`deploy/vm/run` boots Linux 6.12 with systemd and cgroup v2, where the unit files pass. On emulated arm64, all of the sandbox's tests passed but two that
depend on speed: an expected failure needs children that end between two samples, and a bound on CPU time was missed by 20 ms, and held in a second run.
Three of four amd64 guests, all on an overloaded host, panicked at an `int3` where the kernel had just patched its code, probably a stale translation in QEMU 7.2.

The arm64 run was repeated at 7bad217c, as an ordinary user in a delegated cgroup, and took 12 minutes. Of 64 tests, 62 passed, among them the expected failure of `pause-interrupts-calls-on-arm64`. One was skipped, since that kernel forbids `perf_event_open`.
The expected failure of `unreaped-children-unmetered` again did not show, presumably because an emulated child outlives a sample. Process mode has not run on arm64.

At 699470c5, `mpicc` and `mpirun -n 2` of Debian's Open MPI gave the right sum in explicit and in process mode.
