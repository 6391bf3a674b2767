# A job's record named a point that was already deleted

**Found by.** The simulation, in restore seed 81000992.

**How it showed.** After a reset out of contact, a job could not resume, and the ledger recorded a point that its cell no longer had.

**Cause.** A cell keeps a job's last two points, and a capture first deletes the third. The record that names the last point is written up to 100 ms later, or not at all while the disk refuses it.
After two quick or periodic points, the record on the disk could therefore still name the deleted one, even if a `--local` call had confirmed that.

**Fix.** The agent syncs its records before the deletion, and keeps the point if that fails. That costs nothing unless a record is pending. The simulated agent deletes after the same delay.

**Test.** `TestRecordIsDurableBeforeAnEarlierPointIsDeleted`.
