# Telemetry brought back a retired cell

**Found by** independent tests of checkpoints, of the planner and of the operator's tools. A cell was retired while its publisher was down, and the next publication created it again.

**Cause.** `RetireCell` wrote its marker only while the cell's telemetry was valid.

**Fix.** It always writes the marker, which costs one setting for each retired cell. A cell whose agent returned then had 0 W until its next publication, because the earlier ones were acknowledged and dropped. The marker now holds the last publication, and the registration adopts it while it is valid.

**Test.** `TestCellThatWasRetiredWithExpiredTelemetryStaysRetired` and `TestRetiredCellReturnsWithItsLastPublication` in `planner`.
