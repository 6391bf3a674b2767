# A tenant's habitual overruns took work from exact tenants

**Found by.** The [measurement of incentives](incentives.md#the-exception).

**How it showed.** At twice the budget, exact tenants finished 0.521 of their work, and 0.446 if all others ran 1.5 times as long as declared (seeds 1 to 6).

**Cause.** Two rules. An overrun precedes new tasks, and a task that is predicted to outlast its plan is urgent that much earlier. The second is newer than that measurement.

| Option | Exact tenants finish | Started overruns that finish, and goodput, in a mission with only false durations |
| --- | --- | --- |
| Before | 0.446 | 0.945, 0.912 |
| No precedence at all | 0.467 | |
| Precedence only within the tenant | 0.474 | |
| No earlier urgency beyond the declaration | 0.478 | 0.933, 0.912 |
| Both of the last two | 0.522 | 0.746, 0.908 |
| Both, but only for a task whose prediction exceeds its declaration (chosen) | 0.492 | 0.960, 0.913 |

**Partial fix.** An overrun that its tenant's history predicts gains nothing over other tenants. The full fix would lose nearly five times as many started jobs, mostly of tenants that seldom overrun, and started work comes first. The issue stays open for the remaining 0.029.

**A second attempt** gave an overrun precedence only within its tenant, [with whole leases included](bug-whole-lease-has-no-precedence.md#measured). It removes the loss, but 0.73 of the started underdeclared jobs then finish instead of 0.94, and their work is gone.
On a full cell either the overrun or the new task gets the power, and a job without a history shows nothing that would tell a rare overrun from a habit. It was not kept.

**Test.** `TestExpectedOverrunPrecedesOnlyTheTasksOfItsTenant`. `TestUnexpectedOverrunDelaysNoOtherTenant` is expected to fail.

**Cost.** None in goodput: the whole mission has 0.804 before and 0.809 after.
