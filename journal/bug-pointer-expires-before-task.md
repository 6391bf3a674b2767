# A pointer expired before its task

**Found by** a review of the documented limits, and reproduced by an independent test.

**Symptom.** After an outage of 8 days, listed tasks were `not_found`, and their request IDs got second tasks.

**Cause.** A pointer's retention begins a week after the deadline, and its shard does not learn when the task ends.

**Fix.** A transaction that finishes a task over five days late sets `late-tasks`. The shard's leader then pages through its tasks, and extends or recreates their pointers.
The pause of expiry after an outage gives it the time. Asking the owner before each deletion of a pointer would have cost a read for every forwarded task.

**Cost.** One read of a setting for each shard and refresh of the directory. [A later fix](bug-pointer-expires-during-outage.md) covers an outage of the owner alone.

**Tests.** `server.TestPointerOutlivesATaskThatEndsAfterALongOutage`.
