# Leads about jobs and the engine

| Lead | Outcome |
| --- | --- |
| Lost floating-point state | [Repeated and fixed](bug-engine-loses-floating-point-state.md) |
| `cp` and `rmtree` may notice new inode numbers | The numbers [no longer change](bug-move-changes-inodes.md). |
| Two ways in which leaving process mode goes wrong | A job no longer leaves it. |
| A removed working directory, library or FIFO prevents a save | Repeated with a directory, an executable and a FIFO. Each failure names the file, which is the documented limit. No fix was tried. |
| A job that signals all its processes ends the engine | Only read. gVisor's `kill(-1)` skips process 1, but `kill` with its ID does not, so a `SIGKILL` for the guest is the suspect. |
| A hang after the clock stepped forward | Not repeated by a restore that advances the monotonic clock by two hours. A step of the host's clock was not tried. |
| `EMFILE` at half the limit of descriptors | Repeated, at 9,938 of 20,000. The engine holds two descriptors of the host for each open state file. No fix was tried. |
| A layer from `tar --sparse` is refused | Not repeated: layers in the GNU and PAX formats unpack with the right content. |
| An image's `/tmp` and `/etc/passwd` are hidden | Intended, and now documented |
| A requeue after a missing output | [Fixed](bug-requeue-repeats-outputs.md) |
| A slow second drain; the notice for an unusable input | Not reached |
| `TestSuspensionStopsALaunchOfTheEngine` once saw 6.5 ms of CPU time during a suspension | Not repeated in 28 runs. A launch counted as stopped once `SIGSTOP` was sent, and now counts only when none of its threads runs. |
| A move drops space from `posix_fallocate` and changes atime; a blocking write to a pseudo-terminal is short | Seen by an independent test of the engine, and not followed up |
