# A postponed lease kept its decision

**Found** by the checker's rule `P1/silent_slowdown`, in one of three runs of `wave --false-power` on 640 cells: revision 3 of a task lowered its power, and decision 1 stood. The history was not kept.

**Cause.** A borrower starts on whatever is spare, down to its minimum power. Once its need is measured, any new lease must have that whole need. A progress report that
showed the job behind made the cell's reconciliation fit a new lease, which could begin minutes later. Only a shortfall of the old lease led to a decision, and there was none.
A unit test reproduces that with the same revision and decision numbers. That the observed run took this path is an inference: four evaluator runs on 128 and 384 cells showed no such change.

**Fix.** A new lease that has less power at once comes with a decision. The same holds where a slowed borrower gets a lease that ends sooner, for which no failing case was constructed.

**Test.** `TestBorrowerWhoseLongerLeaseBeginsLaterGetsANewDecision`.

**A second cause** appeared in a mission on real processes. A job had resumed after a reset in a gap, and 8 s of its reservation remained, although it needed 100 s more. A plan postponed that rest by three minutes and made no decision,
which matches its rule for a job whose work the ledger counts as done: only padding was taken to be left. A rest of more than 3 s is now postponed with a decision. The test is `TestPostponedJobGetsADecisionAlthoughItsWorkCountsAsDone`.
