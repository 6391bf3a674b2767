# A stale server had a task for a new platform rejected

**Found by** reading, during an independent test of the core.

**Symptom.** A task that was pinned to a platform which its server did not know yet went to its home shard, which rejected it for good.

**Cause.** Routing took an unknown platform for one that does not exist.

**Fix.** The server fetches the directory before it routes such a task.

**Cost.** One read of shard 0 for a batch that names an unknown platform. If neither shard 0 nor a peer answers, the old directory still decides.

**Tests.** `server.TestStaleServerRejectsNoTaskForANewPlatform`.
