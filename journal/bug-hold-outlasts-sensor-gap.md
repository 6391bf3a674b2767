# A sensor gap stopped a job with a stop signal for the rest of its move

**Found by** an independent test of moves. It was a regression of the fix of [bug-stop-signal-lost-at-start](bug-stop-signal-lost-at-start.md).

**Symptom.** An `automatic` job never ran again after a gap of 5 s during a long pre-copy, and was rejected.

**Cause.** The agent held every unsignalled job as soon as its grant was 0 for any reason, also one that loses no work without its signal.

**Fix.** It holds a job only if the move began while the job had no power, and the job cannot be saved at any time.

**Cost.** An `automatic` or `process` job whose move began without power runs without its signal if power returns.

**Tests.** `TestJobContinuesAfterAPowerLossDuringAMoveWithoutItsSignal` and `TestAutomaticJobGetsPowerDuringAMoveThatBeganWithoutItsSignal`.
