# A leader that hung twice got healthy cells fenced

**Found by** the [black-box audit](audit-after-0.1.0.md).

**How it showed.** The same leader of five servers hung twice within 30 s, the second time with another server. In 2 of 16 rounds a healthy cell was fenced.

**Cause.** The first hang lengthened each of the agent's timeouts for that server by up to 5 s. In the second, the agent spent that twice: to notice the hang, and on its return to the server
after the other one had timed out. That exceeded the cell timeout of 8 s.

**Fix.** The longer timeout is spent once. It applies to a connection only just after a peer has named the server, by at most 3 s. A session gets at most 2 s, and the agent then does not return
unasked. With two servers that hang, the timeouts add up to 5.5 s, or to 7 s if the agent was just connecting, plus the random part that paces a large fleet.

**Cost.** A starved leader has at most 5 s for a new session, not 7 s. After its first timeout, a [relay](bug-leader-cut-off-from-cells.md) spares it the handshake. The runs of [starvation.md](starvation.md) were not repeated.

**Test.** `agent.TestSlowLeaderThatHangsWithASecondServerCostsLessThanTheCellTimeout`.
