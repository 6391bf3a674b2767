# Logs hung on a cell with limits of zero

**Found by** an independent test of the fix for [invalid telemetry](bug-invalid-telemetry-value.md). `umbra task logs` did not return for a job on a cell that the adapter had stopped.

**Cause and fix.** The cause was not confirmed. The case has passed since fec3d26, which lets a cell send without a usable reading from its sensor.

**Test.** `TestCellSendsBeforeItsFirstReading` covers that commit.
