# Syncing a job's files at its exit

**Problem.** `power-loss-while-storing-result`: a job that has exited runs again if its host reboots before the result is captured. The
[record of the exit](bug-crash-while-storing-result.md) was void under another kernel, because nothing had synced the job's files. That held for an orderly shutdown too.

**Measured.** A job wrote 512 MiB to a declared output at once, and exited, on a real cluster with ext4 on a busy host. The times count from the record of the exit.

| Design | Survives a reboot after | Captured after |
| --- | --- | --- |
| Before | 0.86 to 1.15 s (4 runs) | The same |
| Sync beside the capture (kept) | 0.54 to 0.74 s (4 runs) | 0.86 to 1.46 s |
| The same, with no dirty data at the exit | 0.06 and 0.07 s | 1.48 s, against 0.95 s before |
| A result of 1 MiB, before and after | 0.01 to 0.03 s | The same |

For the third row the job synced its file itself, which is the best that a writeback during the run could do.

**Decision.** The sync runs beside the capture, and begins after 50 ms, so a small result is never written twice. Whichever ends first makes the exit durable, so a large state with small outputs
costs no time. A marker with the digest of the record, written last, makes the record valid under any kernel. A shutdown completes the sync, within 30 s.
The window is now the time that the disk needs for what is still dirty at the exit, and no longer that of copying, hashing and packing every output.

**Cost.** The dirty files of a job whose capture takes over 50 ms are written to the disk, although they are deleted soon after.

**Not kept.**

- A writeback during the run. The kernel already writes back after 30 s, so only the last seconds are dirty, and the measured job wrote everything in its last two. Polling faster
  than that means walking the outputs of every job several times a second, in the agent's power share, and writing files that the job then rewrites.
- Reporting the end only after the sync. That report confirms nothing to a tenant, and it is what frees the job's power and keeps a move from starting.

**What remains.** No design closes the window: a program's last write returns before it is durable, and its exit follows at once. Only a job that syncs each write, or calls
`umbra job checkpoint` before it exits, has nothing to lose. The issue stays open, and its test still fails as expected, since it stalls every sync.

**Tests.** `TestExitSurvivesARebootBeforeItsSlowCaptureEnds` and `TestShutdownSyncsAnExitWhoseResultIsNotStored`. Neither cuts real power.
