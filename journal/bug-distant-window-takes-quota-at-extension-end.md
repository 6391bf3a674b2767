# A distant window took the quota of a suspendable overrunning job

**Found by** an independent test of overruns. It [stays open](open-issues-overruns.md).

**Symptom.** At the end of an extension, the job was suspended for a window 10 minutes ahead, and rejected. Release c299a07 finishes it.

**Cause.** [The rule against that](bug-distant-window-stops-overrun.md) protects only a job that holds its quota. A job that has offered it, or has yielded it to a short task, holds none.

**Failed fix.** Before a waiter reserved a distant window, the tenant's overruns resumed, and the waiter was planned again under that rule.
That [rejected tasks with true durations](bug-unreserved-waiter-is-rejected.md), which is worse, so it was undone.
Merely deferring the waiter would take it out of the quota's queue, where it holds back lower priorities.

**Test.** `TestSuspendableOverrunKeepsItsQuotaFromADistantWindow`, expected to fail.
