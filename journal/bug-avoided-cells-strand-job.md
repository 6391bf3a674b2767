# Avoided cells kept a job on a cell in maintenance

**Found by** an independent test of the planner's fixes.

**Symptom.** After failed attempts on two of three cells, a job stayed on the third into its maintenance, while the others were idle.

**Cause.** The [avoidance](bug-retries-alternate-between-cells.md) checked for another eligible cell only at the failure, ignored that cell's size, and then bound every placement for 10 minutes.

**Fix.** `isAvoided` checks at each use that another eligible cell of sufficient rating exists. An evacuation only prefers the other cells.

**Cost.** An evacuation can spend an attempt on a faulty cell. Probing an avoided cell scans the task's cells until the first eligible one.

**Tests.** Those of evacuations, drained cells and small cells in `failed_cells_test.go` in `planner`.
