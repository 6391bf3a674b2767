# A revoked agent blocked the rotation of the authority

**Found by.** An independent test of the operator's procedures.

**How it showed.** `rotate-ca sign` named the cell of a dead, revoked agent for good, although revocation is the documented remedy.

**Cause.** The step awaited every cell that has had an agent, and nothing stored which cells a revoked agent had.

**Fix.** A revocation stores the agent's cells, as the running servers know them, in the setting `revoked-cells/agent/NAME`. Without that, the agent is taken to have
the name of its cell. The step omits those cells. A successor on one of them has joined, and is awaited under its own name.

**Remains.** If an agent with another name is revoked by force, after every server has restarted since its last call, its cells must be retired.

**Test.** `TestAuthorityRotationDoesNotWaitForTheCellsOfARevokedAgent`.
