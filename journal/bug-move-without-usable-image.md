# A move fenced the only instance that could run

**Found** by a review of the known issues. A drain restarted a job in process mode that held an unlinked file, and one whose C library had been updated on the other cells.

**Cause.** The handoff committed although its save had failed, and the target looked at the image only after the source was fenced.

**Fix.** The source sends the image's manifest to the target during the pause, and records a refusal like a failed save. The planner aborts a handoff with either, and tries again after 10 s. It no longer
chooses a target with another engine version, CPU or binary. Comparing the cells' system digests alone would have blocked drains after any installed package, and missed a library of the same size.

The costs are one more connection in the pause, and a drain that waits for the job. A degraded cell still hands its job over, and so does one without power for it, after half of the slack of a restart.
The target does not try the restore itself, so an image that the engine saves and then cannot restore still fences its source.

**Test.** `TestDrainWithoutAUsableImageLeavesTheSourceRunning`, `TestJobWithoutPowerOrAnImageWaitsForHalfOfItsSlack`, `TestDrainWaitsIfNoCellHasACompatibleEngine` and `TestHandoffCarriesTheRefusalOfItsTarget`.
