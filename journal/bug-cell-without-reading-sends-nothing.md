# A cell that restarted without its sensor sent no data

**Found by** an independent test of checkpoints.

**Symptom.** Its job stayed `MOVING`, and downloads that chose it never ended.

**Cause.** The send rate was the sensed link rate, which is 0 before the first reading. Heartbeats kept the blocked streams open.

**Fix.** Without a reading, only the receivers pace the cell.

**Tests.** `core.TestCellSendsBeforeItsFirstReading`.
