# A cut late in a long forecast stopped a shard

**Found by** an independent test of the guards.

**Symptom.** 15 cells had 500 jobs and 1,000 forecast steps each. After a publication added a late cut, the cut of an idle cell waited 13 to 18 s.

**Cause.** For each victim, `dropTasks` walked the timeline for every candidate.

**Fix.** It chooses the victim first, and walks the timeline only for that one. One such cell took 810 ms of CPU time before, and 66 to 119 ms after. The rest was one fit a job over all steps, so about 50 such cells still took 5 s.

A second fix removed that product. The shedding of a large cell plans on `Timeline.CoarsenLimits`, which is exact at the first overcommit and merges the other steps into their lowest. The ledger applies the revisions in one pass, and `dropTasks` estimates each loss once.
A cell of 500 jobs now takes 2 to 9 ms of CPU time on a loaded host, with 1,000 steps as with 2. That covers late, immediate and alternating cuts, with equal and with distinct ends.

**Still open** as `long-forecast-cut-of-many-cells`. One command that cut 640 cells of 500 jobs took the planner 4.1 s of CPU time with 1,000 steps, and 3.4 s with 2 (one run each on a loaded host, without replication).
That is 13 µs a job, half of it in the commit, and no longer depends much on the forecast. A thousand such cells exceed 5 s. Every shed job needs a revision in the transaction of its cut, so a bound needs
a limit on a shard's started tasks, which would refuse work that is accepted today. `planner.TestLateCutOfAFleetOfFullCellsTakesFiveSeconds` is the expected failure; for a while only the ratio below was checked.

A distant cut [now yields](publication-queue.md) to those in force. The cost of each job remains, as `cut-of-many-jobs`.

**Cost.** After such a cut, a job may at first get a slower profile than the exact limits allow, or lose a distant part of it. Later ticks plan on the exact limits.

**Tests.** `planner.TestTimeOfALateCutIsLinearInTheJobs`, `planner.TestTimeOfALateCutHardlyDependsOnTheForecast` and `timeline.TestCoarseLimitsAreFewAndLowerAndKeepTheFirstOvercommit`.
