# Leads about jobs and the engine

| Lead | Outcome |
| --- | --- |
| Lost floating-point state | [Repeated and fixed](bug-engine-loses-floating-point-state.md) |
| `cp` and `rmtree` may notice new inode numbers | The numbers [no longer change](bug-move-changes-inodes.md). |
| Two ways in which leaving process mode goes wrong | A job no longer leaves it. |
| A removed working directory, library or FIFO prevents a save | Not tried. A failed save now aborts the move. |
| A job that signals all its processes ends the engine | Not run. The guest catches every signal that can be caught, so `SIGKILL` is the suspect. |
| A hang after the clock stepped forward | Not repeated by a restore that advances the monotonic clock by two hours. A step of the host's clock was not tried. |
| `EMFILE` at half the limit of descriptors | Not run. The engine holds two descriptors of the host for each open state file. |
| A slow second drain; a layer from `tar --sparse`; an image's hidden `/tmp`; a requeue after a missing output; the notice for an unusable input | Not reached |
| `TestSuspensionStopsALaunchOfTheEngine` once saw 6.5 ms of CPU time during a suspension | Not repeated in 28 runs. A launch counted as stopped once `SIGSTOP` was sent, and now counts only when none of its threads runs. |
