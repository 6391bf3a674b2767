# A former sole voter outside its group led alone

**Found by** an independent test of the [fix for former sole voters](bug-former-sole-voter-forks.md).

**How it showed.** A single server's shard moved to three new servers. The first was then rolled back, with its credentials. With every link up it led alone, and all 229 tasks that it acknowledged were lost.

**Cause.** Its directory named no peer. The others sent pings and directories only to members of the group.

**Fix.** Every active replica pings every server of the directory, so the server learns the membership within the 500 ms for which it listens. The answer of a non-member counts for nothing but its membership.
Every leader offers the directory to every server every 2 s, after which the rolled-back one deletes its replica and forwards calls.

**Cost.** Ten small messages a second from each replica to each server outside its group. A server that was removed from the directory gets none, and so is cut off from every peer.

**Tests.** `consensus.TestFormerSoleVoterThatWasRemovedAndKnowsNoPeerIsPinged` and `server.TestFormerSingleServerWithoutAReplicaForwardsAfterARollback`.
