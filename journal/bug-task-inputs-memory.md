# Task inputs take ten times the memory that the quota counts

**Found by** an independent test of the guards. **Open**, as the known issue `task-inputs-memory`.

**Symptom.** An array of 600 tasks with 10,000 task inputs each takes over 1 GiB on every replica, and 8% of the default quota.

**Cause.** The quota counts encoded bytes, and a large spec stays decoded. An input has about 13 bytes encoded and 150 decoded.

**Options, none of them built.** Counting the decoded size would lower the stated quota. Keeping the spec encoded would decode 10,000 inputs at each read of the task, on the shard's loop. Sharing equal lists would help arrays only. A fix has to move the inputs out of the spec that the planner reads.

**Test.** `planner.TestMemoryOfTaskInputsIsProportionalToTheQuota`, an expected failure.
