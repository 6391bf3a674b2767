# A new decision erased a scheduled eviction

**Found by** a review of the [fix for one such path](bug-quota-preemption-erases-eviction.md), and reproduced in virtual time.

**Symptom.** After its agent restarted, a job that had yielded its memory to a critical booking got no stop signal, and kept that memory. Separately, an overrunning job that a cut had suspended before its eviction never resumed, and so could not save.

**Cause.** The only record of the eviction was the cause of the victim's decision, which many paths replace. An overrunning job was refused any extension before an eviction.

**Fix.** `Task.evictor_ids` names the tasks to which the instance has yielded. An entry counts for as long as that task has a window on the cell. An overrunning job gets an extension that outlasts the eviction, so it stays a waiter with a save time.

**Cost.** The field needs version 3 of the directory; until then the cause is the only record.

**Tests.** `TestScheduledEvictionOutlastsARestartOfTheAgent` and `TestOverrunningJobResumesAfterACutUntilItsEviction` in `planner`.
