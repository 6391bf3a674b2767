# A job was slowed, or its reservation cut short, without a decision that said so

**Found by.** The history checker's rule `P1/silent_slowdown`, three times on real processes. [Two causes](bug-postponed-lease-keeps-decision.md) had been fixed singly.

**Method.** A temporary build logged each transaction, of 1,050 simulated runs and the planner's tests, whose decision did not describe its profile.

| Finding | Count |
| --- | --- |
| `ACCEPTED` without a change for a reservation that ends before the work: after a forecast fall, a preemption, a restart or a late start | About 6,000 |
| A suspended job resumed throttled, or a borrower got a suspension, under a decision that listed neither | About 650 |
| A job lost over 2 s of power at once and kept its decision: its work counted as done, it was saving on a lease, or it was about to be rejected | About 30 |

**Cause.** Each of 25 callers that replace a profile chose for itself whether to decide.

**Fix.** `Apply` refuses an acceptance that omits a reduced power, a suspension, a lease or a short reservation, and a revision that takes over 3 s of run time under the same decision.
The last step of every transaction, `announceChanges`, makes the missing decision, so the refusal stalls nothing. A short reservation is listed as `SHORTER_DURATION`.
Older logs lack the transaction's flag `checks_decisions`, and replay unchecked.

**Not chosen.** Deferring a job whose work counts as done would reject it without awaiting the exit that is probably in transit. It stays accepted, with a suspension.

**The run on 640 cells** was not kept, so its cause stays unknown. A starved host lengthens the padding, which makes the last row likelier. The other candidate is `saturated-leader-delays-stop`, which this rule exempts.

**Test.** `TestDroppedJobGetsADecisionAlthoughItsWorkCountsAsDone`, `TestAcceptanceListsAReservationThatEndsBeforeTheWork`, `TestSuspendedJobThatResumesThrottledListsItsPower` and the tests of [the other half](bug-deferral-has-false-reason.md).
Without the fix, the simulation's own rule fails 40 seeds of the quick sets of the fleet and contention workloads.

**Cost.** Two bytes a transaction. No further transaction, but 10% more decisions in `stampede` (2.75 to 3.04 a task), and under 2% in the other scenarios. Goodput is within 0.006 of what it was in each. The checks do not show in a profile of the planner.

A decision's time sets the next retry, so seeds take other paths. Contention 84001884 and Save 102000539, the expected failures of `contention-loses-save`, no longer fail, although nothing here fixes that issue. Save 5200757 and 5202021 replace them. Both lose a save; the first of the old ones broke the rule on restarts instead.
