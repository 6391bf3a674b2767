# A second silent server delayed a relayed session until the fence

**Found by** an independent test of [relayed sessions](bug-leader-cut-off-from-cells.md).

**How it showed.** Agents lost their links to the leader and to one follower. Four of six were fenced, and their jobs restarted, although the third server could have relayed.

**Cause.** An agent asked for a relay only after a redirect had failed, so it could wait for the leader twice. It then went on with its rotation, which could lead to the silent follower again.

**Fix.** A timeout of the return to the last leader also asks for a relay, as does the longer session timeout that replaces that return. After a failed redirect, the agent goes back to the server that gave it,
unless that one has already declined to relay. Each of the two silent servers now costs one timeout, or about 5.5 s with that of the session.

**Cost.** More sessions are relayed after an outage of a cell's whole network.

**Tests.** Those in `internal/agent/reconnect_relay_test.go`.
