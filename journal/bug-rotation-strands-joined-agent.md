# A rotation locked out an agent that had not yet started

**Found by** an independent test of the operator's tools.

**Symptom.** Every step of `rotate-ca` passed while an agent had joined but not started. It then had to join again.

**Cause.** The steps waited only for cells that have had a session.

**Fix.** An agent's join is recorded like that of a hardware node, and the steps wait for each such agent that is not revoked.

**Cost.** One setting for each agent. An agent that will not return must be revoked.

**What remains.** `rotation-omits-unstarted-agent`, for which no fix was tried. An agent that has its credentials from `cluster init` or from an earlier release has no such record, and counts only through its cells.

**Test.** `TestAuthorityRotationWaitsForAJoinedAgentThatHasNotStarted`. The absent agent of `TestAuthorityRotationWaitsForEveryNode` relied on the bug, and now gets its credentials offline.
