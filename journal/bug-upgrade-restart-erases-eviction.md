# A restart of an agent during an upgrade erased a scheduled eviction

**Found by** a random test of the decisions that follow a [scheduled eviction](bug-decision-erases-eviction.md). Of seven kinds of event, only this one erased any, and only before version 3 of the directory.

**Symptom.** The restarted job kept its memory, and the critical booking did not start at its window.

**Cause.** Without `Task.evictor_ids`, the cause of the victim's decision is the only record, and the restart replaced it.

**Fix.** Such a restart keeps that cause, as a cut and a quota preemption do.

**Cost.** Its decision has the reason `PREEMPTED` instead of `INSTANCE_RESTARTED`.

**Test.** `planner.TestScheduledEvictionOutlastsRandomDecisions`, in which 104 of 200 seeds failed.
