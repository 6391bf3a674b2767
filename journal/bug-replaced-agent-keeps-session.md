# A replaced agent kept its session, and its jobs never finished

**Found by** the simulation, in seed 11066082 of `TestFleetWorkload`, one of 70,000.

**How it showed.** While an agent was paused, a second one with another disk registered its cell and died. The first then ran new jobs under the second's record.
Its next registration made the copies of those jobs stale, so every exit was refused for lack of copies.

**Cause.** `attachCell` closed the cell's earlier session only if the registering session was still open at the commit.

**Fix.** Every committed registration closes the earlier session.

**Cost.** An agent reconnects once more if a registration from its own ended stream commits late.

**Test.** A case of `TestSessionEnds`.
