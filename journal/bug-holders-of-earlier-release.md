# Holders of 0.1.0 stalled the jobs of upgraded cells

**Found by.** An independent test of the operator's tools.

**How it showed.** During an upgrade of the agents, a stage never got outputs that only cells of 0.1.0 held. And a job with a sparse file got healthy
cells quarantined.

**Cause.** An agent of 0.1.0 serves data only to servers, which relayed artifacts but not outputs. It also reports a version file of format 2 as
corrupt, and the planner neither avoided such holders nor discounted their failures.

**Fix.** Servers relay outputs too. The offer is a new field, because an earlier agent would take the relay of artifacts for an empty directory. A job
on an upgraded cell prefers upgraded holders, and a copy that fails at an earlier agent counts toward no quarantine. Earlier agents remain the
fallback, since they can store most trees.

**Test.** `TestServerRelaysOutputsToTheCellOfTheirConsumer`, `TestCopiesFromAnUpgradedCellGoToUpgradedCells` and
`TestCopiesThatEarlierAgentsRefuseQuarantineNoCell`.
