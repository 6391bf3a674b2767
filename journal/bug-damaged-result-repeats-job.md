# A result that is damaged before its replication repeats the job

**Found by** following a lead of an independent test.

**How it showed.** A job exited with status 0 while the other replicas were paused, and 64 bytes of its result's pack were overwritten. The job ran again from its start, and succeeded. It was charged no attempt.

**Cause.** `handleUnreadableVersion` captures a lost checkpoint again, but replaces a lost result with an interruption, although the job's directories still exist.

**Outcome.** Open: a fix was not reached. A second capture must replace the exit that is already on disk, which names the damaged version, and needs the staged outputs that the first capture has cleared.
After a restart of the agent the directories are gone, and only a new run can produce the result.

**Test.** `TestExitSurvivesDamageToItsUnreplicatedResult` is expected to fail, as `damaged-result-repeats-job`.
