# Any waiting task paused an overrunning job for the rest of its move

**Found by** an independent test of moves.

**Symptom.** A moving job stopped at the end of its first extension, and failed at its deadline, while an unrelated task waited for quota or power.

**Cause.** An overrun lets its reservation end so that waiters are offered its load, but nothing resumes a moving job. A scheduled eviction would have paused it likewise.

**Fix.** A moving job offers nothing, and schedules no eviction.

**Cost.** A waiter that could use the source's load gets it only when the move ends. A window without slack evicts the job if the move has not ended by then.

**Test.** `TestMovingOverrunContinuesWhileOthersWait`.
