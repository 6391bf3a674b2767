# Large specs kept a schedule from its agent, and blocked a drain

**Found by** independent tests of the guards and of the ledger.

**Symptom.** With 80 running tasks of 1 MB on a cell, its agent got no schedule after a leader change, and tasks accepted there never started. `GetCell` and `DrainCell` were `unavailable` on followers.

**Cause.** A full schedule and the query of a cell each carried every spec in one message, whose limit is 64 MiB.

**Fix.** An agent announces `joins_tasks`, and then gets its tasks in parts of about 4 MiB. An earlier agent would ignore the tasks of a part and stop their jobs, so it still gets one message. The query omits the specs, which no caller read.

**Cost.** One field of the session protocol.

**Test.** `shard.TestTasksOfAScheduleAreSplitOnlyForAnAgentThatJoinsThem`, `shard.TestQueryOfACellOmitsSpecs`.
