# Tasks went to cells that could not run them

**Found by:** Independent tests of the planner and of upgrades.

**Symptom:** Tasks overflowed to a shard whose cells were all cordoned, and were rejected there. A job with a stop signal ran on an agent of 0.1.0, and a drain restarted it from nothing.

**Cause:** A shard's probe ignored cordons, and `GetRequiredProtocol` omitted the stop signal.

**Fix:** `MeasurePressure` leaves out cordoned cells, and a stop signal requires protocol 2. Cost: such a job waits for an upgraded cell.

**Test:** `internal/planner/ineligible_cells_test.go`.
