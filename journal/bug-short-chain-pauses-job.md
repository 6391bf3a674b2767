# A move whose chain had become too short kept its job paused

**Found by** seed 7330013 of `TestFleetWorkload`. A job was still paused for its handoff a minute after its deadline.

**Cause.** A move's chain is chosen once. If more cells become healthy, an acknowledgement needs more copies than the chain makes. The handoff then commits as a recovery point, unless
a receiver knows none, like an agent of 0.1.0. In that case the planner refused it, the source repeated it, and that activity renewed the move indefinitely.

**Fix.** A handoff that lacks copies although the source and the whole chain have verified it aborts the move. The next move gets a new chain.

**Cost.** None.

**Test.** `TestMoveWhoseChainHasBecomeTooShortIsRepeatedWithAFullChain`.
