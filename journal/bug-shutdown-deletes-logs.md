# A clean restart of the agent deleted logs

Five independent tests found that `SIGTERM` lost each job's lines since its last checkpoint, whereas `SIGKILL` kept them.

**Cause.** The agent removed its workspaces at shutdown, so the next process found no logs to keep.

**Fix.** The shutdown syncs the logs of its programs into the store.

**Test.** `TestShutdownKeepsUnsavedLogs`.
