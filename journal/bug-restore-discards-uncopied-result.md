# A restore discarded a result that had not been copied

**Found by** an independent test of jobs' results.

**How it showed.** A job exited with 0, its agent stopped before the result was copied, and the servers were restored. The job ran again from its checkpoint.

**Cause.** After SIGKILL, the restored schedule fenced the instance before its result was captured. After SIGTERM, the result had one copy, and the adoption
preferred the checkpoint with three. Adopting that copy would have left the committed outputs on one disk.

**Fix.** A cell captures the result of a fenced program that has succeeded, and only then lists its versions. The exit record has the fields of the spec that this needs.
After the last inventory, the planner asks the checkpoint's holders, once, to fetch such a result and repeat their inventories. The adoption then counts copies as before, so a failed copy costs only the rerun.
A failed job's result needed [another fix](bug-restore-reruns-failed-job.md).

The first version adopted the single copy at `finish --force`, because the fetching cells counted as unknown disks that might hold the others. The setting `restore/copying-results` now records that each has been listed.

**Cost.** The inventories wait for the capture and the copy. When the source was killed during the copy of 400 MB, the restore could finish 5 s later, and the job ran again (one run).
One field of `Replica` and that setting need version 3.

**Test.** `TestRestoreDoesNotRerunAJobWhoseResultHasOneCopy`, `TestRestoreKeepsTheCheckpointIfTheResultIsNotCopied`, `TestInventoryFollowsTheCaptureOfAFencedResult` and `TestInventoryFollowsTheFetchOfARequestedResult`.
