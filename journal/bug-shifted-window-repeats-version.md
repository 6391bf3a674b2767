# A shifted window repeated its decision's version

**Found by** the simulation: Contention seed 91002916, at 3e08a392.

**Symptom.** The ledger refused a transaction of the planner, which logged an error. The storage of a window stayed on a cell that was leaving service, until a later visit.

**Cause.** When a save shifts a window that the transaction already has, the window's new decision took the version of the transaction's record. That assumed a new decision there, and a relocation of storage makes none.

**Fix.** It takes that version only if it is a new one.

**Test.** `preemption.TestShiftedWindowGetsTheNextDecisionVersion`. The seed passes at that commit with the fix, and no longer reaches the case on later ones.
