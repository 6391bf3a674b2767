# Restarts in turn lost a held clock step

**Found by** an independent test of the [fix for held steps](bug-held-clock-step.md).

**Symptom.** Three of five clocks were an hour ahead. One of those servers was down while the other two restarted in turn. The shard stalled, and followed the step once the first returned.

**Cause.** A replica that started during a hold took its peers' time only if a majority had its wall clock, so each restart removed a holder.

**Fix.** It also takes that time, unconfirmed, from a single peer with the same wall clock whose step a voter contradicts.

**Cost.** None measured. A step is still lost if all its holders are down at once; see `majority-clock-error`.

**Test.** `consensus.TestHeldStepSurvivesRestartsInTurnWhileASteppedVoterIsDown`.
