# A maintenance drain began too late for a save, and revoked accepted windows

**Found by:** Independent tests of the planner and of checkpoints.

**Symptom:** A job that needed 15 s of its grace period got its signal 10 s before the window, and restarted from nothing. A task that was accepted for a start 7 s before a known window lost that start to the drain.

**Cause:** The drain's lead ignored grace periods, and placement ignored the lead.

**Fix:** The lead includes the longest grace period of the jobs that must move. `fitAroundDrains` starts no instance during it. Cost: a cell starts nothing for up to ten minutes more. Other windows needed [a second fix](bug-maintenance-revokes-windows.md).

**Test:** `TestMaintenanceDrainLeavesTheGracePeriod`, `TestNoWindowStartsDuringAMaintenanceDrain`.
