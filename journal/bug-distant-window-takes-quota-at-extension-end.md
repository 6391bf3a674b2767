# A distant window took the quota of a suspendable overrunning job

**Found by** an independent test of overruns.

**Symptom.** At the end of an extension, the job was suspended for a window 10 minutes ahead, and rejected. Release c299a07 finishes it.

**Cause.** [The rule against that](bug-distant-window-stops-overrun.md) protects only a job that holds its quota. A job that has offered it, or has yielded it to a short task, holds none.

**Fix.** Before a waiter reserves a distant window, `resumeOverrunsBeforeWindow` resumes the tenant's overruns, and the waiter is planned again under that rule.
Merely deferring the waiter would take it out of the quota's queue, where it holds back lower priorities.

**Cost.** The task has no reserved window until 500 ms before it, so another can take it. [Some cases remain](open-issues-overruns.md).

**Tests.** `internal/planner/suspended_overruns_test.go`.
