# A leader that cells could not reach fenced them

**Found by** an independent test with single links cut.

**How it showed.** Agents reached two of three servers, but not the leader. Their cells were fenced, and tasks waited or were rejected. With one such agent, its job restarted elsewhere.

**Cause.** A session had to end at the leader. Any other server only redirected to it.

**Fix.** An agent whose redirect leads nowhere names that address to the next server, which relays the session over its own connection to the leader. It passes on the agent's certificate, so the leader
checks the agent's cells and revocation as usual. Only a server may do that, and only for a session. Moving the leadership was rejected: two cells can each be cut off from a different server.

**Cost.** The first relayed session comes after two timeouts, about 3.5 s in a small shard, so the cell is briefly unreachable. A session stays relayed until it ends, also if the leader was only slow. The session protocol has two
more fields. An earlier release neither relays nor accepts a relayed session, and the agent then goes on trying the leader itself.

**Tests.** `server.TestFollowerRelaysASessionWithTheRightsOfItsAgent`, `agent.TestUnreachableLeaderIsReachedThroughOneServerAfterAnother`, and, on a model of the relay, `simulation.TestCellsReachACutOffLeaderThroughAnotherServer`.
