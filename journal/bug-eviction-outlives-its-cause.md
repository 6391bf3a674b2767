# An eviction went on for a task that had left or lost its rank

**Found by** a review of the design, in Eviction seed 8207613 and Contention seed 8300403, as `eviction-outlives-its-cause`.

**Symptom.** A job was stopped 0.1 s before its save would have committed, for a window that a cut had moved to another cell. Another was stopped for a task that had been lowered to its own priority.

**Cause.** Once a job had its signal, the reconciliation kept its eviction whatever became of the window, and the ledger refused a later release. A window also kept its right by its id alone, also on cells that only stored its copies.

**Fix.** The reconciliation derives every eviction afresh from the present windows and ranks. A save that has begun continues, but without a release. `Apply` has the new rule in place of the old one:
a job is stopped for another task's footprint only if that task is live, is placed on the cell, and outranks it (`checkDiscard`).

That check first refused five of 3,000 contention seeds. Four stopped a job for its own deadline, which no longer counts. In the fifth, a borrower had lost its lease to the window, and had thereby regained its rank. `Eviction.revokes_loan` now keeps the window's right.
Save seed 101000425 showed a third cause: an eviction that passed to another window with the same start kept the name of the first. And any earlier window of a higher rank had let a later one of any rank evict.

**Cost.** One more field in an eviction. A task that preempts after its start now stores the rank with which it did so.

**Tests.** `futile_eviction_test.go` in `planner`, and `ledger.TestApplyRequiresAValidBeneficiaryOfAnEviction`.
