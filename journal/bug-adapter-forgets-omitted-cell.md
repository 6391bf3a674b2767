# A restarted adapter forgot an omitted cell

**Found by** a review of the [previous fix](bug-invalid-telemetry-value.md).

**Symptom.** A cell that left the file while the example adapter was down sensed 0 W, but kept its published limits.

**Cause.** A publication needs the cell's platform, which only the previous process knew. An agent's certificate does not name it.

**Fix.** The adapter stores its cells in `published-cells.json` in its credentials directory. It publishes limits of zero for an omitted one once that cell's agent calls its sensor. Doing so at the start could take the cell from a new publisher.

**Cost.** One synced write whenever the list changes. A cell that this adapter has never published remains the known issue `adapter-forgets-omitted-cell`.

**Test.** `TestRestartedAdapterStopsAnOmittedCellOnlyIfItsAgentSensesIt`.
