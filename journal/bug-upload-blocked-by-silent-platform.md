# An upload could not finish while one of its holders was silent

**Found by** independent tests of checkpoints and of the clients.

**Symptom.** Every attempt failed with "lacks the required copies" until the platform was fenced, although the same file uploaded under a new name.

**Cause.** Only an agent's report replaced an unreachable replica, and an upload has no agent that waits for it.

**Fix.** A refused commit replaces the unreachable replicas, so the client's next attempt succeeds.

**Tests.** `planner.TestUploadReplacesHoldersOnSilentPlatform`.
