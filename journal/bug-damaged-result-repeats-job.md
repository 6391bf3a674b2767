# A result that was damaged before its replication repeated the job

**Found by** following a lead of an independent test.

**How it showed.** A job exited with status 0 while the other replicas were paused, and 64 bytes of its result's pack were overwritten. The job ran again from its start, and succeeded. It was charged no attempt.

**Cause.** `handleUnreadableVersion` captures a lost checkpoint again, but replaces a lost result with an interruption, although the job's directories still exist.

**Fix.** A replication that cannot read a result captures the same version again, and is repeated once. The capture commits only if the result tree has the same digest, so the saved exit stays valid, and a damaged working copy is never published.
On real processes this repaired 30 MB of outputs, a result in process mode, one that lacked a declared output, and the logs of a failure.

**Cost.** One more capture, only after damage.

**A second attempt** closed `damaged-result-repeats-job`. A restarted agent removed the directories of a stored result. It now keeps those of a success, with a record of
the version and its digest. The digest makes a sync unnecessary, so this costs one small file for each program.

**What remains** is a limit. If the job's own files are damaged too, no copy is left. So it is with the state that the result of a failure repeats, which the directories no longer hold.

**Tests.** `TestExitSurvivesDamageToItsUnreplicatedResult`, which moved from the core to the agent and damages real files, and `TestResultIsNotRepairedFromAChangedWorkingCopy`. `TestExitSurvivesDamageToItsUnreplicatedResultAfterARestart` covers the restart.
