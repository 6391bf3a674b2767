# A job committed truncated output after a memory kill or a full /tmp

**Found by** an independent test of cells, in four cases.

| How it showed | Cause |
| --- | --- |
| With cgroup v1 the kernel killed one process of a job over `memory`. The shell's next call committed the truncated output, and the retry succeeded with it. | The supervisor found the kill, but the driver counted every state within a call as consistent. |
| The host's lack of memory killed a child, and a pipeline succeeded with 14 of 60 rows. | The count of kills was read only if the command's own status was 137. |
| Without cgroups, a job filled `/tmp` between two checks, and committed the truncated file. | A pause checked no polled limit, and an exit with status 0 none for `/tmp`. |
| In process mode a full `/tmp` gave `ENOSPC` and no kill. | Its size was `memory`, and the engine is killed 32 MiB above that. |

**Fix.** Every capture follows a pause or an exit, and the supervisor reports neither before `job.findDamage`: any kill in the job's cgroup, the memory limit and the state limit.
The driver takes a job that has been ended so for inconsistent, also within a call.

A check alone cannot cover `/tmp`: a job can meet `ENOSPC` and remove its file between two checks. So no write to `/tmp` fails before the kill. Where the limit is polled, the file system is
4 GiB larger than `memory`, and `/tmp` grows between checks as anonymous memory does. It also has an inode for each 512 bytes instead of 4 KiB, since 16,909 empty files gave a job of 64 MiB `ENOSPC`.

**Cost.** A pause measures the memory once. It also walks the state directory, unless that takes over 20 ms and the disk's counters suggest no excess. The counters alone missed one in 4 of 15 runs of the test. `df /tmp` no longer shows `memory` in process mode or without cgroups.
A job that resumes from an image of an earlier release keeps its small `/tmp`.

The host's kill of a child in a job without a cgroup was [fixed later](bug-polled-job-misses-host-kill.md).

**Tests.** `TestCallOfAJobOverItsMemoryCommitsNothing` and `TestFullScratchDirectoryInProcessModeIsAMemoryKill` in `driver/exec`. `TestKillForAnAncestorsMemoryIsAHostFault`,
`TestJobIsKilledBeforeAWriteToItsScratchDirectoryFails` and `TestPauseEndsAJobThatIsOverALimit` in `driver/sandbox`.
