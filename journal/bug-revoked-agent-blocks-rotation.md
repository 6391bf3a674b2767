# A revoked agent blocked the rotation of the authority

**Found by.** An independent test of the operator's procedures.

**How it showed.** `rotate-ca sign` named the cell of a dead, revoked agent for good, although revocation is the documented remedy.

**Cause.** The step awaited every cell that has had an agent, and nothing stored which cells a revoked agent had.

**Fix.** A revocation stores the agent's cells, as the running servers know them, in the setting `revoked-cells/agent/NAME`. Without that, the agent is taken to have
the name of its cell. The step omits those cells. A successor on one of them has joined, and is awaited under its own name.

**Second fix** (`force-revoked-agent-blocks-rotation`). An agent with another name still blocked the step if every server had restarted between its last call and its forced revocation.
Each server now writes that setting in the background, within a second of first hearing from an agent, so no session waits for shard 0. That costs one read for each agent and server start, and one
write for each agent that is not named after its only cell. The setting accumulates the cells of all the agent's certificates, since a revocation voids them all.
The cells of such an agent that was last heard by an earlier release must still be retired.

**Test.** `TestAuthorityRotationDoesNotWaitForTheCellsOfARevokedAgent` and `TestAuthorityRotationDoesNotWaitForAnAgentThatIsRevokedAfterARestart`.
