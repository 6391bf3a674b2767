# The drain for a maintenance began in a gap

**Found by** a tester, on real processes.

**How it showed.** A window lay in a planned gap. The drain began 10 s before it, where nothing can move, and the job lost its work when the cell was switched off.

**Cause.** The lead of the drain was subtracted from the window's start without regard to the link plan.

**Fix.** Every part of that lead, which is the margin, the wire time and a grace period, counts only planned contact (`ledger.SubtractContactTime`). So it may span several short contacts.

**A regression of that fix,** found by a tester: an imported plan ends in a gap without an end, so a window next week drained its cell in today's last contact, and the next plan did not end that drain.
Such a gap now counts as contact, and a new plan ends a drain that is no longer due. Nothing else does, since the data that has left shortens the lead, and the cell would alternate.

**Tests.** `planner.TestMaintenanceBeyondTheLinkPlanDrainsNoCellAtItsEnd`, `TestNewLinkPlanEndsADrainThatIsNoLongerDue`, `TestDrainForAMaintenanceInAGapPrecedesTheGap`, `TestGracePeriodForAMaintenanceCountsOnlyContact` and `ledger.TestSubtractContactTimeSkipsGaps`.

**Cost.** The cell idles from before the gap until its window ends, which can be most of an orbit. Book a window at the end of a contact to avoid that.
