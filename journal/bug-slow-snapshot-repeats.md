# A slow snapshot was repeated for ever

**Found by** a review of the documented limits.

**How it showed.** A follower did not rejoin while the log grew by 2 GiB more than its snapshot's size during the transfer.

**Cause.** The leader had by then dropped the entries after the snapshot, however much disk space it had.

**Fix.** While such a member makes progress, the leader keeps as much further log as its disk has free. The limit so falls as the log grows, and at least half of the free space stays.

**Cost.** That disk space, and the log's index in memory. A follower whose link is slower than the log grows can only catch up once the load falls.

**Test.** `consensus.TestLeaderKeepsTheLogAfterASlowSnapshot`.
