# A task was called unlikely during a short maintenance

**Found by** an independent test of the planner's fixes.

**Symptom.** A task that was pinned to a platform in maintenance got an unlikely window 98 minutes later, and started after 20 s.

**Cause.** A draining cell added nothing to the supply of the plan, whatever the end of its maintenance.

**Fix.** A cell that drains only for a maintenance supplies its limits from the end of that on.

**Cost.** The window is an estimate, not a reservation. It is too early if the cell does not return.

**Test.** `TestEstimateCountsACellFromTheEndOfItsMaintenance` in `planner`.
