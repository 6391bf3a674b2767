# A stage preempted jobs, and was not dispatched

**Found by.** The simulation, in restore seed 14003548, before its restore.

**How it showed.** A transaction postponed jobs with the reason `PREEMPTED`, and no task gained their power.

**Cause.** A critical stage displaced a reservation into the borrowed lease of its own indirect dependency. That delay recalled the stage between the two, so `followProducers` undid the dispatch, but not the preemptions.

**Fix.** A plan for a stage is dropped if it delays a dependency (`delaysDependency`). Checking only the plan's victims did not help, because a lease yields later, when the transaction is completed.

**Cost.** Such a stage waits for contact, as it did before.

**Test.** `TestRestoreSeedsThatHaveFailed`.
