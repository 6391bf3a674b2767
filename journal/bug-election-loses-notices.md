# A change of leader lost notices

**Found by** an independent test of backups.

**How it showed.** A restore undid one or two of 200 cancellations that had committed around an election.

**Cause.** A leader gave notices only to the cells that were attached at the commit, and a follower made none.

**Fix.** A notice with fewer than three copies waits for the next sessions. A follower keeps those of the last 10 s of its log, which is as long as a leader
lets a session stall, and sends them if it is elected. An election therefore repeats some notices, which a restore ignores.

**Test.** `TestNewLeaderSendsTheLastNoticesOfItsPredecessor`.
