# A restore called the holders of outputs safe to switch off

**Found by** an independent test of operations.

**How it showed.** While a restore waited for a dead cell, `cell drain --wait` returned for each holder of an output that was committed after the backup. Replacing their disks lost it.

**Cause.** Until the adoption, such versions are only in the restore's settings, and count as no copy.

**Fix.** Until `finish`, no cell of the shard is safe to switch off, and each drain has a blocker, for which `--wait` waits. A cell whose inventory has shown a version that a task may adopt cannot be retired.

**Cost.** The drain of an empty cell waits for `finish` too. The command line of an earlier release looks only at the counts, and does not wait.

**Test.** `TestNoCellIsSafeToSwitchOffDuringARestore` and `TestHolderOfAnUnadoptedVersionCannotBeRetired`.
