# A join between two recoveries used up its token

**Found by** an independent test of recovery.

**How it showed.** A server's join after the recovery of shard 0 was `unavailable`, because shard 1 was still down. Its repetition got "already used".

**Cause.** `Join` recorded the use before the change of the directory, which [needs every shard](bug-recovery-forks-directory.md) after a recovery.

**Fix.** The join of a new server supersedes the lost copies before it uses its token.

**Cost.** Two more reads for such a join.

**Test.** `TestJoinBetweenTwoRecoveriesLeavesItsTokenUnused`.
