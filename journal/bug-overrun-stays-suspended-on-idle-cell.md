# An overrunning job stayed suspended on an idle cell

**Found by** an independent test of overruns and grace periods.

**Symptom.** The rest of a job's profile was planned after another task's window of 30 minutes, and its overrun began before that gap. The other task exited after 2 s, but the job kept waiting.

**Cause.** `speedUpTasks` skips overrunning jobs, and `resumeOverruns` took only those whose last segment had ended.

**Fix.** `resumeOverruns` also takes a job whose profile has no power for the next 400 ms.

**Cost.** The extension replaces the later segment.

**Test.** `TestOverrunResumesWhenTheGapInItsProfileIsFreed`.

**Open.** On real processes, 1 of 48 jobs still stayed suspended, with a gap that began 1.04 s after its duration. The likely cause is that `speedUpTask` skips a job without remaining work that has not reported an overrun. `TestJobWithoutRemainingWorkResumesWhenItsGapIsFreed` shows that, as the known issue `gap-outlasts-other-task`. A fix was not reached.
