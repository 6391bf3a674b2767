# A deferral said that its task fitted the budgets

**Found by.** Independent tests of plans and of the core, after five earlier causes had been fixed one by one.

**How it showed.** `DEFERRED` with `WITHIN_BUDGET`, and more available than requested. A log of every such decision in 1,050 simulated runs and the planner's tests had 114.

| Cause | Reason now |
| --- | --- |
| [Power that is held for a waiter with a device](bug-device-waiter-idles-cells.md) | `INSUFFICIENT_POWER` or `_HEAT` |
| A task with a device, whose earliest start is in a gap | `NO_ELIGIBLE_CELL` |
| A window that awaits the save of a job which it displaces only later, or indirectly | The resource that it takes from that job |
| A job that forbids suspension, and whose extension came too late | `INSTANCE_RESTARTED` |
| A job that lost its lease, and gets free power with its next retry | `REBALANCED` |

**Fix.** `Apply` refuses a new deferral, rejection or request for approval with `WITHIN_BUDGET` or `RESERVATION_EXTENDED`. A refusal must not stall a task or a cut, so `DecideTask` gives a deferral without an obstacle one of the last two reasons.

**What is left.** In 1,600 runs, two first windows got that `REBALANCED` although their cause was another, which was not traced.

**Test.** `TestApplyChecksThatADecisionDescribesItsTask`, `TestTaskBehindAWaiterForADeviceGetsATrueReason`, `TestTaskWithADeviceThatWouldStartInAGapNamesItsCell` and `TestCheckerFindsAnUntrueDecision`.

**Cost.** See [the other half of the rule](bug-silent-slowdown.md).
