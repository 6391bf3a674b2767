# Maintenance of most cells left one copy

**Found by** an independent test of the known issues.

**Symptom.** Three of four cells entered maintenance with intact disks, and released their copies. The loss of the fourth disk destroyed a committed output.

**Cause.** Cells in maintenance lowered the required copies to one, and any draining cell was exempt from the rule that two other copies must remain.

**Fix.** Maintenance counts as an outage, not as leaving service: it lowers the requirement only while it takes at most half of the cells, and only an operator's drain is exempt. Commits wait during a larger maintenance.

**Test.** `planner.TestMaintenanceOfAllOtherCellsLeavesCheckpointItsCopies`.
