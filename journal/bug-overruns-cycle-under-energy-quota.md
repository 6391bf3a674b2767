# Overrunning jobs stopped each other in turn under an energy quota

**Found by** an independent test of quotas.

**Symptom.** Three jobs with `forbid_suspension` declared 1 s and needed 12 s. Two were started about 15 times each, and none finished.

**Cause.** `mayTakeQuota` inferred a lost overrun from `ExtraWork`, which `trimExtension` clears under a small energy quota.

**Fix.** `markLostOverruns` sets `Task.has_lost_overrun` in any transaction that discards an overrun, except through a failure of the job or its cell.

**Cost.** A new field, which needs version 3 of the directory. Before that version, no job with `forbid_suspension` that was stopped for quota takes any.

**Test.** `TestJobsThatLoseTheirOverrunsFinishInSequence`.
