# A cell that was reset as a gap began started nothing until contact

**Found by** a tester, on real processes.

**How it showed.** An agent was killed 0.5 s into a planned gap and restarted at once. None of its dispatched jobs started, and their tasks were rejected.

**Cause.** The schedule was stored only once the session had ended, which an agent notices after a second or two. It did not know the link plan.

**Fix.** The schedule flags name the start of the next gap. From 10 s before to 10 s after it, the agent stores the schedule at each change of its records or staged inputs, and records each captured version as a point,
since the ledger may have acknowledged that version. A cell that is silent for longer before its gap is fenced in contact.

| Not chosen | Why |
| --- | --- |
| Storing the schedule whenever a job is dispatched | On a platform with a plan that is every job, so each commit would cost its cell two more syncs. |
| The gap's start in the cell's record | A transaction for each cell and gap, and a stored field. The publisher derives it from the plan instead. |
| A minimum interval between writes | A restart within it would resume from a version that the ledger has replaced, and that work is refused. |

**Tests.** `core.TestScheduleIsStoredAroundTheStartOfAPlannedGap` and `TestAgentThatRestartsBeforeItNoticesAGapResumesFromItsReportedVersion`.

**Cost.** One synced write at a time on each cell, for 10 s before each gap. Its load on a busy host was not measured. An image of a disk from those seconds now has a schedule, so a cell that is rolled back to it runs its jobs again instead of idling.
That work is refused if the ledger has a later version, as `rollback-voids-result` describes, and the simulation reports it more often; see [the sweeps](sweeps-of-gaps.md).
