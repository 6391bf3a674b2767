# A task that waited again was planned for its deadline

**Found by.** A tester who followed the manual as a tenant, and one who used the page. A review of the work on speed found the case of the shorter plan.

**How it showed.** During a backoff of 10 s, `task get` said "Planned start: in 5h59m", and `task explain` "now" with `WITHIN_BUDGET`. A stage that depended on the task was called unlikely.
A task that was planned again from its similar jobs lost `window.unlikely`, and was then rejected.

**Cause.** `DecideTask` gives a deferral the last feasible window, and only a search replaced it by an estimate. Some thirty callers defer a task without a search. The search of an explanation ignored the backoff.

**Fix.** `estimateWindows` completes every transaction. A task starts when it is ready if its own instance has freed the room, or one of eight other cells has it. Otherwise the plan estimates it as any waiter.
The guard against repeated decisions now ignores an estimate, which follows the clock.

**Rejected.** A second decision at the task's first retry would know more, but leaves the false one in the history and doubles the transactions of a cut.

**Limit.** The estimate reads the state before the transaction. After a cut of many cells, it can count on one whose own cut commits next. A pause of admission has no estimate, and its message says so.

**Cost.** A look at up to eight cells and one query of the plan for each such deferral. [The mission's goodput](bug-estimates-mislead.md) did not change measurably.

**Tests.** `TestEstimateOfARetryIsTheEndOfItsBackoff`, `TestDroppedJobIsUnlikelyUnlessAnotherCellHasRoom`, `TestTaskWithSimilarJobsIsUnlikelyOnlyIfItsShorterPlanIs`.
