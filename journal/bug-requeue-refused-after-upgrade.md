# A requeue was refused after an upgrade

**Found by** an independent test of upgrades.

**Symptom.** On c299a07, a job committed two outputs with an unchanged state directory, and was then rejected, or failed by the planner without a result. After the upgrade, its requeue was refused for an output "that its stored state does not cover".

**Cause.** An [earlier fix](bug-requeue-repeats-outputs.md) read `state_epoch` as the mark of a result that repeats an earlier state. That release also set it on every checkpoint whose state had not changed.

**Fix.** `ledger.CountOutputsAhead` reads the mark only on the result of a failure, which commits at or after `finished_at`. Of nine tasks of a real cluster of c299a07, the three that were wrongly refused now succeed, and the two with outputs ahead of their state are still refused.

**Cost.** If an agent of that release [stored outputs ahead of the state](bug-outputs-ahead-of-state.md) in a running job's checkpoint, the record looks like a valid one, and its requeue is accepted, as it was by that release.

**Test.** `TestOutputsBesideARepeatedStateOfAnEarlierReleaseAreAhead`.
