# A job that ignored a full disk committed its damaged state

**Found by** an [audit](audit-after-0.1.0.md); [three attempts](open-issues-moves.md#a-full-disk-damages-a-jobs-state) had failed. With ext4 full for 3 s, jobs in explicit, automatic and process mode
that appended rows without checking succeeded with 503,104 to 646,496 of 800,000 bytes.

**Cause.** Nothing told the agent which job had met the full disk, and restarting all of them cost jobs that had written nothing their work.

| Option | Outcome |
| --- | --- |
| Count `raw_syscalls:sys_exit` with `ret == -ENOSPC` for each job | Not built. It needs `CAP_PERFMON` and tracefs, which the unit file's user lacks, puts every system call of the host on the slow path, and also counts `/dev/full`, inotify and terminals. |
| **Chosen:** the change time of the job's files | The kernel sets it before it allocates, so a failed write leaves it too. It needs no privilege, and holds under the engine. |

**Fix.** The supervisor reads the free space whenever a job has run, every 200 ms, and in [the check](bug-damaged-instance-commits.md) before each pause and exit. If a reading or the previous one is below 4 MiB, or has no inode,
it looks for a file or directory of the state that has changed between the two. If there is one, the instance is interrupted without an attempt. The same jobs now succeed with all their bytes.

The same mistake was in outputs: a job that ignored a failed `PUT` committed a state that lacked the output. Such a failure now interrupts the instance. In process mode, the proxy waits for space instead, since the agent never sees its errors.

**Cost.** A job that handles `ENOSPC` itself, or whose write just before the shortage succeeded, also returns to its last checkpoint. Its exit makes the agent probe the disk, so a shortage of a few seconds now gets the cell evacuated:
a neighbor that wrote nothing was moved in three runs, and restarted in one. On a healthy disk the check is one `statfs`.

**An engine's end hid the shortage.** The test of process mode failed in 1 of 103 runs with "the engine failed: killed". By reading, the check paused a job whose engine was exiting, and the supervisor killed that for not answering.
On a full disk the engine records no exit, so this counted as its fault. The check now follows such a fault too. A second case, in which the job ends its engine, failed in 18 of 20 runs before, and both pass in 320 of 320.

**Still open,** under the same name: a refused `mkdir` or `creat` changes no time, and a shortage can begin and end between two readings, as when a job fills the disk and removes its file at once.

**Tests.** `TestJobThatIgnoresAFullDiskIsInterrupted` and `TestJobThatWritesOnlyBeforeAndAfterAFullDiskContinues` in `driver/sandbox`; `TestJobInProcessModeThatIgnoresAFullDiskIsInterrupted` and
`TestJobNeverContinuesWithoutAnOutputThatAFullDiskRefused` in `driver/exec`. They mount a file system, and so need root. `TestJobThatIgnoresAFailedCreationIsInterrupted` is an expected failure.
