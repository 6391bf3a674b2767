# A failed task's outputs lacked their empty directories

**Found by** an independent test of the clients.

**Symptom.** A last attempt that lacked one declared output committed the files of the others, but not their empty directories.

**Cause.** Only the result of a success kept directories without a file.

**Fix.** A result that commits such files keeps them too. A directory counts only if it is empty on the disk, so that the parent of an uncommitted output does not appear.

**Cost.** None. If the other outputs have no new file, nothing is committed: the task can then be requeued, and its next run must not inherit directories.

**Test.** Two cases of `TestVersionHasTheOutputsAndTheWorkOfItsState`.
