# Acknowledged checkpoints were abandoned on a guess

**Found** by a review of the known issues, and by independent tests of jobs, the planner and histories. A job started again in an empty directory after two unrelated failures, after two failed restores,
or when the engine seemed slow near its deadline, even an extended one. After failed restores it succeeded with the outputs of two runs.

**Cause.** Three mechanisms blamed the state or the engine without knowing: the fallback after failed resumes, the one after failed restores, and the deadline guard with the other ways out of the engine.

**Fix.** All three are deleted, and nothing sets `is_state_abandoned` or `leaves_engine` any more. Records that have them are still honored. Only a recovery point, which is not acknowledged, gives way after two failed restores.

A job that cannot load or restore its checkpoint now fails and keeps it for a requeue, where it might have succeeded from its start.

**Test.** `TestFailedAttemptsNeverAbandonTheCheckpoint`, `TestFailedAttemptsNeverDiscardARecoveryPoint`, `TestEngineFaultNeverAbandonsTheAcknowledgedCheckpoint` and `TestJobThatGotProcessModeByDefaultKeepsTheEngine`.
