# The end of a signalled instance counted as a fault

**Found by:** Independent tests of checkpoints and of jobs.

**Symptom:** After nine aborted moves a job failed with exit code 0. Four such exits quarantined a healthy cell.

**Cause:** The driver reported them as `Interrupted`, which the planner reads as a fault of the cell.

**Fix:** `ExitReport.was_signalled` marks them. They count against neither the restart limit nor the cell, and the restart has no delay. The field is not stored, and an earlier leader ignores it.

**Test:** `TestExitAfterAStopSignalBlamesNeitherTaskNorCell`, `TestSignalledJobNeverDecidesTheOutcome`.
