# A call from before the stop signal used up the grace period

**Found by** a review of the design, in Contention seeds 9517721 and 9518060, as `contention-loses-save` and `move-skips-power-wait`.

**Symptom.** A job was waiting in `umbra job checkpoint` when its signal came. It was moved 0.7 s after that call returned, with a grace period of 1 s, and lost that work.

**Cause.** The period elapsed while the job could not respond.

**Fix.** The answer to such a call renews the period, once. Not counting the wait instead would let a call that too few cells can acknowledge hold up a drain for good. If the call outlasts the period, the move takes the state of that call.

**Cost.** A move can take up to twice the grace period.

**Test.** `core.TestAnswerToACallFromBeforeTheSignalRenewsTheGracePeriod`.
