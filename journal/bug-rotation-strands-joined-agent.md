# A rotation locked out an agent that had not yet started

**Found by** an independent test of the operator's tools.

**Symptom.** Every step of `rotate-ca` passed while an agent had joined but not started. It then had to join again.

**Cause.** The steps waited only for cells that have had a session.

**Fix.** An agent's join is recorded like that of a hardware node, and the steps wait for each such agent that is not revoked.

**Cost.** One setting for each agent. An agent that will not return must be revoked.

**Second fix.** An earlier release recorded a join only in the audit log, so the steps read that too. Each check therefore reads the whole log of shard 0.

**Third fix.** No server had a record of credentials that were issued with the cluster, as those of `umbra dev` are. The first directory now lists those nodes.
Waiting for every cell with telemetry was rejected: a cell may never get an agent.

An audited join did not count for a name that was ever revoked, because a join with a token from before the revocation is audited although it is refused.
It now counts if it follows the last revocation in the log. A needless wait names the node and ends with one more revocation, whereas a lockout needs a visit to the node.

**Test.** `TestAuthorityRotationWaitsForAJoinedAgentThatHasNotStarted` and `TestAuthorityRotationWaitsForAnAgentThatJoinedAnEarlierRelease`. The absent agent of `TestAuthorityRotationWaitsForEveryNode` relied on the bug, and now gets its credentials offline.
