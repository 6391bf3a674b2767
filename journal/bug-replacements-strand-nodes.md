# One crash after two replacements stranded every node

**Found by.** An independent test of the operator's tools.

**How it showed.** Two of three servers were replaced, and the third crashed before the nodes' next certificate check. The shard had a quorum, but no agent or publisher ever reconnected.

**Cause.** A node learns addresses only from a server that it knows. A removal required that each running node knew one remaining server, which tolerates no failure.

**Fix.** It requires one more than a shard can lose: two with three replicas, and three with five. Any quorum then has a server that the node knows.

**Cost.** The removal that would leave a node fewer waits for that node's next check: up to a minute, or until the next contact of a platform in a gap, unless its cells are drained.

**Not covered.** Growth removes no server, and waits for no node. Until its next check, a node tolerates only the failures that the smaller cluster did.

**Test.** `server.TestRemovalLeavesANodeEnoughServersToSurviveAFailure`.
