# A dispatched task started during a pause of admission

**Found by** a tester, on real processes.

**How it showed.** A task that had been dispatched for a start 8 s ahead ran during `umbra cluster pause`, although its cell was in contact.

**Cause.** The pause was checked when an instance is issued, which for a dispatch precedes the start.

**Fix.** While admission is paused, each visit of a cell recalls the dispatched tasks that have never run. A change of the policy visits every cell. A cell out of contact cannot be told, and its results count.

**Tests.** `planner.TestPauseOfAdmissionRecallsADispatchedTask`.

**Cost.** A short pause before a gap returns its dispatched tasks to the backlog. They are dispatched again if the horizon is still open.
