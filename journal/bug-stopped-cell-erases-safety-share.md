# Stopping a cell erased its safety share

**Found by** an independent test of the connectors. Once the example adapter had stopped a cell, a task that could never fit beside the share was deferred, not rejected.

**Cause.** The adapter [publishes zeros](bug-invalid-telemetry-value.md) for such a cell, and the servers [keep the lowest share](bug-raised-safety-share.md).

**Fix.** An entry whose limits are both zero does not lower that share. The cost is that a share which really falls then counts only from the next positive limit.

**Test.** `planner.TestStoppedCellKeepsItsLowestSafetyShare`.
