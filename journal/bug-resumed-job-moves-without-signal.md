# A job that resumed as its move began got no stop signal

**Found by** an independent test of overruns and grace periods.

**Symptom.** A task needed the power and the memory of an overrunning job. The job was suspended, resumed until its eviction, and fenced 30 ms later without a signal. It restarted at step 0.

**Cause.** The agent got the reservation and the move together. It grants power after its jobs have advanced, so the move began as that of a job without power.

**Fix.** The move of a suspended job whose profile has power again waits for one grant. A job that gets nothing from that grant, because of a cut or of heat that has yet to decay, still moves without its signal.

**Cost.** Such a move takes its grace period, or 1 ms more if no power is granted.

**Test.** `TestMoveOfAResumedJobWaitsForOneGrant`.
