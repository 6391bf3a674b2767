# A restarted adapter forgot an omitted cell

**Found by** a review of the [previous fix](bug-invalid-telemetry-value.md).

**Symptom.** A cell that left the file while the example adapter was down sensed 0 W, but kept its published limits.

**Cause.** A publication needs the cell's platform, which only the previous process knew. An agent's certificate does not name it.

**Fix.** The adapter stores its cells in `published-cells.json` in its credentials directory. It publishes limits of zero for an omitted one once that cell's agent calls its sensor. Doing so at the start could take the cell from a new publisher.

**Cost.** One synced write whenever the list changes.

**Test.** `TestRestartedAdapterStopsAnOmittedCellOnlyIfItsAgentSensesIt`.

**A cell of a replaced publisher** that the file had never listed sensed 0 W, but still got tasks. The adapter cannot publish it, since it lacks the platform and the cell may still be bound. Sending no reading was tried and changed nothing, because an agent has one sensor lease for all its cells.
The adapter now marks the reading `unavailable`, and the agent reports that cell as without a sensor (`TestCellOfAnotherPublisherHasNoSensorUntilTheFileListsIt`). That costs one field in `CellReading`. An older agent ignores it, and behaves as before.
