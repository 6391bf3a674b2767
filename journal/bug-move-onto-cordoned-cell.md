# A move started a job on a cordoned cell

**Found by** independent tests of checkpoints and of the whole system. A job started on a cell 8 s after `CordonCell` had returned.

**Cause.** Only the choice of a target looked at the cordon.

**Fix.** The cordon's transaction aborts every move to the cell, so no handoff can follow it. The job continues at its source, and what it has sent is wasted.

**Test.** `TestCordonAbortsTheMovesToItsCell` in `planner`.
