# A renewed window preempted jobs for a start that it did not take

**Found by** the simulation, in Contention seeds 91001503 and 92006198, as `window-preempts-again`.

**Symptom.** A critical window was renewed with the same start, and a job that fitted beside it was preempted. The job had its profile back in the next transaction, or lost 0.35 s.

**Cause.** The renewal's wait for a save was halved until it fitted, which passed over the start that the window already had. The plan chose victims for that earlier start, and the reconciliation then postponed the window again.

**Fix.** `DelayForSaves` tries the present start before any earlier one.

**A wrong step.** Never postponing a window in the transaction that plans it also passed. But that postponement moves later windows too, which a plan cannot, and Save seed 92005073 then lost a save.

**Cost.** At most one more fit.

**Test.** `TestPreemptionFollowsNeedAndRank`. Both seeds pass at 2806f916 with this change alone.
