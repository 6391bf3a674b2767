# Moving a program with its memory

Most programs keep their progress in memory, so a drain sent a job of hours back to its start. The decision is to run such
jobs under gVisor, inside the existing sandbox, and to store its images by page in the job's state tree.

## The engine

| Option | Finding |
| --- | --- |
| CRIU 3.17.1 | It does not start on the test kernel. |
| runsc 20221219, from Debian 12 | It always compresses its image, and a system call took about 140 µs on a busy machine. It is refused. |
| runsc 20240729, from Debian 13 | It writes uncompressed pages to a file of their own, continues after a save, and a system call takes about 5 µs. Chosen. |

conda-forge has no runsc. The source of 20240729 decided most of the design.

- **It runs as the sandbox's command**, as root of a user namespace with one ID. So it needs no root on the host, and the supervisor's root file
  system, lease, CPU budget and storage check serve both kinds of job. The job gets its usual user ID from a second namespace inside the engine.
- **The supervisor stops the job with the engine's own pause call.** The freezer would conflict with the engine, which traces its threads as it
  creates them. The calls go to the control socket directly, which is no stable interface, so the probe saves and restores a real job.
  A first version kept that connection open, and each job then took 15 s to exit: the engine waits for its clients.
- **An image cannot hold a connection to the host**, and a job is connected during the very call that saves it. So process 1 inside the engine serves
  the job socket, and passes requests as files in the state tree. A request in progress is then part of the checkpoint, with no protocol for resuming it.
  The price is that each image depends on the Umbra binary, so agents keep their last four.
- **The state directory stays on the host.** Inside the engine's memory it would also survive a removed file that is still open, which now fails a save. But each pause would
  then stream all files, and outputs would have to be copied out. This was judged on paper. The directory is mounted with revalidation, because
  without it the engine caches the size of each hard link separately. What that costs was not measured.

## Sending only what changed

The engine concatenates the pages in use, so one new page shifts every later chunk, and one scattered page in a hundred touches about a quarter of
all chunks of 128 KiB. Parsing the engine's page metadata would give stable offsets, but would tie Umbra to its encoding, and solve only the first.
Storing each distinct page once, in immutable segments, solves both: the second checkpoint of 1 GB with 10 MB changed stores 11.5 MB, and of a small
Python job 1.4 MB, mostly the engine's kernel state. Rewriting segments that are less than half in use costs at most as much again.

| Change | Pause, first and second checkpoint | Machine |
| --- | --- | --- |
| Pages through a pipe; the image is read into the chunk store after the pause | 1 GB: 1.1 to 5.5 s, and 0.8 to 1.0 s. 4 GB: 14.5 to 21.2 s, and 3.6 to 3.9 s | Idle, 8 cores |
| Grown memory is stored while the job runs | 1 GB: 1.5 to 2.6 s, and 1.2 to 1.6 s. 4 GB, one run: 5.4 s, and 5.2 s | Loaded, 32 cores |
| A socket in place of the pipe, whose ends copy under one lock | 1 GB: 1.0 s, and 0.6 to 0.9 s, against 1.5 to 1.6 s, and 1.3 to 1.5 s in alternating runs. 4 GB: 3.8 to 4.2 s, and 2.6 to 3.4 s | Loaded, 32 cores |

The first row missed the target of 1 s plus 1 s a GB, and the last meets it. The second row was measured on another machine than the first, so its own gain shows only in
the first pause falling from four times the second to about the same. A job that rewrites all of its memory still waits for the disk in each pause.

## The pause of a whole move

The target holds for the time that the program does not run, and a restore took 2 to 3 s a GB. `bench/evacuate -jobs 1 -kinds memory` gives that time by the
program's own clock. The engine reads pages only from one file, with `pread`, so they cannot be streamed into it. Each row is one or two runs on an idle machine of 8 cores.

| Build | Pause at 1 GB | At 2 GB | What remains at 1 GB |
| --- | --- | --- | --- |
| The file is assembled and hashed in one goroutine, after the commit | 3.80, 3.77 s | 4.88 s | |
| The target assembles each pre-copy, a start rewrites the blocks that differ, and the keys are loaded before the next save | 2.38, 2.51 s | 3.12 s | Save 0.6, transfer 0.07, assembly 0.14, the engine's start 0.25, its load 1.2 |
| The supervisor takes the engine's page faults in parallel | 1.74, 1.96 s | | The load takes 0.45 |

The final build paused for 1.44 to 1.64 s at 1 GB, and for 4.14 to 4.49 s at 4 GB, in three runs each.

- **Assembly compares content.** Remembering which runs the file holds would save 0.1 s a GB, but one new page shifts the rest, and after an aborted move a segment's
  name may stand for other pages.
- **The load was 85% page faults**, in one thread for each contiguous gigabyte. Splitting the ranges would mean rewriting the engine's metadata. Instead the manifest lists the large extents of
  the memory file, and the supervisor reads a byte of each page with `process_vm_readv`, which maps it in the engine. That changes no content, so a wrong list costs only memory.
- **A third round of pre-copy gained nothing**, and paused the job for another save. Rounds now end once their pause is most of their time.
- **The save stayed at 0.55 s a GB** although hashing became parallel and cheaper. Both ends of the socket are idle half of the time, and an unprivileged process cannot
  enlarge its buffer. Reading the memory file in place would need the engine's metadata.

## The default

Computation took 0.9 to 1.3 times as long under the engine, and programs that mostly make system calls 6 to 15 times. Large sequential I/O was faster, for a reason
that was not found. Two rules were rejected on paper. Requiring a deadline of 15 durations would deny the mode to the long computations that it is for. Leaving the engine as soon as a job
proves slow would discard work that had time to spare.

The rule is instead to keep time for one run without the engine, and to decide at the last moment by the engine's share of the run time. The first threshold was a tenth.
On an idle machine the engine's timers alone added a sixth to a Python loop, and on a busy one a loop of system calls reached only 41%.
So the engine must also have a third of the job's CPU time, and the time kept grew from 1.25 to 1.5 durations.
The rule reserves no capacity for that second run. A task with `max_duration` does not get the mode, since its limit was chosen without the engine.

## Placement

A digest of the system directories is either too strict, since installing any package changes it, or too weak. So it only guides the planner, and yields if no cell
matches. What decides is the agent's comparison of the files that the image has open, which it finds among the engine's descriptors.

## Evidence

`TestRealProgramsGiveUndisturbedOutputsInProcessMode` takes a shell pipeline, threaded NumPy, a Go program with a TCP connection, `xz` and SQLite through a suspension,
and then an evacuation, a kill or a lost disk. At first they shared the run of the other programs, which on two busy cores saved nothing before the first fault.
Their own run also failed on two cores shared with other work; two idle cores have not been tried.

On seven separate machines, with agents that were not root, the same five jobs each passed through a power loss that dropped unsynced writes, a drain, and the destruction
of their machine. Each started once, and its output had the digest of a run without the engine. That was one run, before the last two changes of the table above.

## Launches and the meter

[The audit](audit-after-0.1.0.md) metered a suspended job at 0.375 W. Our first guess was a save, so 1da6b85 stopped counting saves as the job's CPU time.
That was wrong: the finding recurred, and the change hid a real draw of 0.19 core-seconds for each 100 MB. It is reverted. There were two causes.

- The engine takes no call until its launcher exits, so a job that lost its power during the launch used 200 ms of CPU time at a grant of 0 W, and a large restore more.
  The supervisor now stops the launcher and its children with `SIGSTOP`. It leaves alone the processes that the engine traces, and lets the launch end if one of those runs.
  A pause of a job with power also lets it end, because a restored job may be within a call that needs an image.
- The meter's window could begin at a measurement from before the stop, and so charged the old grant's time to the new one. A measurement now says whether the present grant was in effect.

The second change alone would have silenced the meter, and kept the draw.

## A wall clock that goes back

gVisor turns a relative sleep on `CLOCK_REALTIME`, which is what glibc's `sleep` asks for, into an absolute one. A job that slept while its cell was an hour ahead
stood still for that hour once the clock was corrected, and every later image kept the timer. No namespace shifts the wall clock, and a signal restarts the sleep with the same end.

Restarting every job at a step would discard the work of those that do not sleep, and the delay ends by itself. So an image records the latest wall time that its job has seen,
and the existing guard of the deadline takes a job out of the engine if the delay could make it late. A job that declares the mode waits.
