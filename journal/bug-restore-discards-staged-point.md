# A restore discarded a point with staged outputs

**Found by.** The simulation's [ground truth](ground-truth.md), in 15 cases in 400 seeds of `TestRestoreWorkload`.

**How it showed.** After a restore, a job resumed from its checkpoint, although its cell had a later `--local` point.

**Cause.** An inventory has only the count of a version's outputs, so a restore keeps such a version only if it can copy it to the checkpoint's holders. The cell's own report lists
the outputs, but the ledger ignored it during a reconciliation, and the cell does not repeat it.

**Fix.** The leader keeps the newest reported point of each restored task in memory. When the restore finishes, it records that like the point of any fenced instance, if it continues
what the task has adopted. That leaves 4 of the 15 cases.

**An attempt that failed.** Taking the points of every epoch left 3 cases, but broke P3 in the seeds 46 and 73: it recorded points of instances that the restored ledger never had.
Only the epoch of the backup's instance counts now.

**Open**, as `restore-discards-unreplicated-work`. The remaining cases were not traced. By design, the fix covers no instance that began after the backup, no result, and no report to an earlier leader.

**Open**, as `restore-records-later-point`. Seed 1038 breaks the same rule of P3 with and without this fix. A job moves to its partner after the backup, under epoch 4, and that cell registers with its point
after the restore has finished. `IsEpochOfLastInstance` accepts it, since a restored fence spans every epoch up to the raised one. The fence would have to record its last granted epoch, which was not tried.

**Replaced.** [Labels now list the outputs](bug-restore-discards-unreplicated-work.md), which ends both issues in that form.
