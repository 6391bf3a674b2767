# A cut late in a long forecast stopped a shard

**Found by** an independent test of the guards.

**Symptom.** 15 cells had 500 jobs and 1,000 forecast steps each. After a publication added a late cut, the cut of an idle cell waited 13 to 18 s.

**Cause.** For each victim, `dropTasks` walked the timeline for every candidate.

**Fix.** It chooses the victim first, and walks the timeline only for that one. One such cell took 810 ms of CPU time before, and 66 to 119 ms after. The rest is one fit a job over all steps, so about 50 such cells in one publication still take 5 s (known issue `long-forecast-cut-of-many-cells`).

**Cost.** None; the victims are the same.

**Test.** `planner.TestTimeOfALateCutIsLinearInTheJobs`.
