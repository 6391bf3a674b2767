# A slow move for an announced cut was never aborted

**Found by** an independent test of moves, as `announced-cut-stalls-move`.

**Symptom.** A cut with 11 s of notice moved a job, and ended after 2 s. The job had no power on its idle cell for 45 s, and was rejected.

**Cause.** The [late abort of a rebalancing](bug-cut-stalls-move.md) applied only to deferred tasks, and took its time from their deadline timers. A task that runs until an announced cut stays accepted, and has no such timer while it moves.

**Fix.** The abort also applies to an accepted task with uncovered work, from 2 s before its expiry.

**Cost.** None. An accepted job with a stop signal may have got it, so its move still continues.

**Test.** `TestSlowRebalancingForAnAnnouncedCutIsAbortedBeforeItCostsTheDeadline`.
