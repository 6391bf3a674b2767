# A new leader started jobs on cells in a planned gap

**Found by** a tester, on real processes.

**How it showed.** After a failover at the start of a gap, 3 of 12 tasks were started on silent cells, and missed their deadlines.

**Cause.** An election restarts the age of every heartbeat, so that it fences no cell. `isOutOfContact` used that age, and so took the election for a heartbeat that contradicts the plan.

**Fix.** Only a real heartbeat contradicts a plan.

**Tests.** `planner.TestNewLeaderStartsNoJobInAPlannedGap`.

**Cost.** If a plan is wrong, the cells that are in contact during its gap are unreachable after a failover until their first heartbeat.
