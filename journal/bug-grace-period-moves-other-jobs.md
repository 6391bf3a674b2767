# One job's grace period restarted other jobs before a maintenance

**Found by:** an independent test of moves and evictions.

**Symptom:** A job with 28 s left restarted 500 s before the window, because another job had a grace period of 10 minutes.

**Cause:** The drain begins by the longest grace period on the cell, and moved every job at once.

**Fix:** `IsEvacuationDue` moves each job by its own grace period, if the maintenance is the only cause of the evacuation. The cell still starts no task during the whole drain.

**Test:** `TestGracePeriodAdvancesTheMaintenanceMoveOfNoOtherJob`.
