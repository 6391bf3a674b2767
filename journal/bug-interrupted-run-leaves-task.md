# An interrupted `umbra run` left its task running

**Found by.** An independent test of the clients, on real processes: 2 of 1,800 interrupts without a fault, and about 1 in 20 while a server paused.

**Cause.** A signal abandoned the submission. The cancellation could then overtake it, and "not found" counted as success.

**Fix.** The submission outlives the signal by up to 15 s, and the cancellation follows its answer. Without an answer, the command warns. Submitting again first was rejected, since it could start a task that had never been sent.

**Test.** `TestRunCancelsATaskWhoseSubmissionWasInTransitAtTheSignal`.
