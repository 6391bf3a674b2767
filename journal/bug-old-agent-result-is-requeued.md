# A requeue resumed behind the outputs of an earlier agent's result

**Found by** an independent test of the whole system.

**Symptom.** The servers were upgraded, and an agent of c299a07 ended a job at its deadline. The result had ten outputs beside the state of the second. The requeue was accepted, and the task succeeded with the outputs of two runs.

**Cause.** That agent reports no `outputs_ahead_count`, and an upgraded server sets no `state_epoch`, so [neither mark](bug-requeue-repeats-outputs.md) was present.

**Fix.** `AcceptResult` infers the count for a failure that lacks `counts_outputs_ahead`: the outputs that the result adds to the task's resume point. The state of a call in explicit mode covers them.
The agent saves that flag with the exit. The first fix went by the agent's present release, and so missed a result that was stored before its upgrade and reported afterwards.

**Cost.** A requeue is also refused if the job failed there while a checkpoint with those outputs was still unacknowledged. One field of the exit report.

**Test.** `TestOutputsThatAnEarlierAgentAddsToAFailureAreAhead`.
