# A job ran again after its final failure, because its cell was fenced

**Found by.** An independent test of [the rule for fences](dispatch-reports.md#a-fence-ends-the-right-to-commit-not-the-work).

**How it showed.** A job with `max_attempts=1` exited with 3 in a gap, and its cell was being reset at contact. The task waited for the cell, took its last point, and ran again.
If the deadline had passed, it was rejected without its exit code.

**Cause.** A cell kept and offered only a success of a fenced instance.

**Fix.** It also offers a failure (`Cell.holdsResult`), after that instance's last point. The collecting instance reports the exit, and `lifecycle.ClassifyExit` decides it like any other,
so a failure with attempts left now uses one. It costs one report before a cell deletes a failure that the ledger no longer needs.

**What remains.** An interruption and a timeout are not offered. Nor is a failure during a restore, which takes it from the inventories. By reading, not by a run: if a restore has counted an attempt from a copy
of its result, and its own cell returns only after the restore but before another instance starts, the attempt is counted twice. That is [fixed](bug-restore-counts-attempt-twice.md).

**Test.** `TestCollectingInstanceCommitsFailureOfFencedOne`.
