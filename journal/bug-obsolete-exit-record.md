# The record of an earlier attempt kept a job from resuming after a reset

**Found by.** An independent test of gaps.

**How it showed.** Attempt 1 failed in one gap. In the next, the agent of attempt 2 was restarted. Nothing ran until contact, and the task was rejected.

**Cause.** A forgotten record stays in `exits.log` until the next rewrite. The restarted agent took it for an exited instance, and claims only a job without one.
The simulation deleted such records durably, and so never saw this. An old claim had the same effect, and either also made a partner ignore a handoff.

**Fix.** `discardObsoleteRecord` drops an exit or a claim once the stored schedule or an offer shows a later epoch, unless the result may still be collected.
An instance that outlives its record, as after a revoked timeout, has the same epoch, so it overwrites that record instead of forgetting it.
Durable deletions would cost a sync each, and still leave the 100 ms before it.

**Test.** `TestObsoleteRecordDoesNotBlockAClaim`.
