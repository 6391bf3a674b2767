# A quarantine discarded a result that its cell could send

**Found by.** A review of the simulation's exemptions, in Fleet seed 8600760.

**How it showed.** A job had succeeded on a silent cell, whose delayed report of a full disk had the task rejected. A cell that was quarantined for failing to receive
gave up a result at one failed copy.

**Cause.** The wait for a result ended at a disk fault unless the exit was known. Any quarantine counted as proof that the cell could not deliver.

**Fix.** A silent cell is awaited whatever its quarantine. A result is given up only after 30 s of a disk fault, or after failed copies to three peers, and sooner only
if the deadline of a restart requires. It is never given up for a rejection.

**Tests.** `TestDelayedDiskFaultOfASilentCellDiscardsNoResult` and `TestResultOutlastsAQuarantineUntilItsCellFailsToSend`.
