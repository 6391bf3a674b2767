# A restore missed a handoff that followed an inventory

**Found by** the simulation, in restore seed 113023156.

**How it showed.** A partner sent its inventory, and entered a gap. The job's cell had not heard of the restore, and handed the job over to it. The task resumed from an earlier version.

**Cause.** A cell owed [another inventory](bug-restore-misses-rolled-back-work.md) only after a restart of its agent.

**Fix.** It also owes one if its contact report has a claim of which no version is listed.

**Cost.** `finish` waits for that inventory.

**Test.** `TestCellThatTakesOverAJobAfterItsInventoryOwesAnother`.
