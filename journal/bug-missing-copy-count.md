# No copy counted as missing while a disk was being replaced

**Found by** the release audit, which lost four outputs, and reproduced by an independent test of the known issues.

**Symptom.** An operator replaced three disks in turn, and waited each time until `missing_copy_count` was 0, as the manual says. All three copies were destroyed.

**Cause.** The count took a copy for present until the cell registered another disk. It was 0 for as long as the agent was down.

**Fix.** Every copy on a cell counts as missing while the cell is silent or has no session with the leader. The leader sees the end of a session at
once, seconds before the ledger calls the cell unreachable. A lost copy that no cell has room to replace stays counted too.

Repair made the same mistake, as an independent test of restore found: it released an intact copy on the strength of holders that were silent, and in fact retired. It now counts only connected ones for that,
so a drain waits until a silent holder has returned or is fenced.

**Cost.** The count rises for a moment in an agent's restart or an election, and for the whole of a link outage. While a lost cell's copy is being
replaced, both cells count it. A cell that loses power without closing its connection is noticed after 3 s.

The audit waits for a count of 0 between two faults. That wait stays: the promise covers any two cells or a platform, not any number of
wipes in a row. With the old count the wait could end before repair had begun.

**Tests.** `shard.TestCopiesCountAsMissingOnceTheirAgentDisconnects`, `planner.TestCopiesOnSilentCellsCountAsMissing` and `TestCopyIsNotReleasedOnStrengthOfSilentHolders`.
