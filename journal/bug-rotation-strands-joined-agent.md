# A rotation locked out an agent that had not yet started

**Found by** an independent test of the operator's tools.

**Symptom.** Every step of `rotate-ca` passed while an agent had joined but not started. It then had to join again.

**Cause.** The steps waited only for cells that have had a session.

**Fix.** An agent's join is recorded like that of a hardware node, and the steps wait for each such agent that is not revoked.

**Cost.** One setting for each agent. An agent that will not return must be revoked.

**Second fix.** An earlier release recorded a join only in the audit log, so the steps read that too. Each check therefore reads the whole log of shard 0.

**What remains.** `rotation-omits-unstarted-agent`, whose rest was not reached. No server has a record of credentials that were issued offline, as those of `umbra dev` are.
An audited join does not count for a name that was ever revoked, because a join with a token from before the revocation is audited although it is refused.

**Test.** `TestAuthorityRotationWaitsForAJoinedAgentThatHasNotStarted` and `TestAuthorityRotationWaitsForAnAgentThatJoinedAnEarlierRelease`. The absent agent of `TestAuthorityRotationWaitsForEveryNode` relied on the bug, and now gets its credentials offline.
