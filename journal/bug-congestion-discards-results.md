# Congestion quarantined healthy cells, and never ended

**Found by.** An independent run of the mission on 640 cells, and a test of the limits that reduced it.

**How it showed.** 960 small results on a backplane of 1 Mb/s quarantined 14 healthy cells, and 261 jobs that had succeeded ran again. After one outage, a crosslink
that had carried 20 results a second carried 0.7. A running cell that lost only the servers was fenced after 8 s instead of 2 minutes.

**Cause.** Each waiting copy dialed its own connection, with a handshake that no limiter paces. All shared the link, and so all exceeded the fixed timeout together, and
their retries kept it full. The planner counted each timeout against both cells. The neighbors' probe of 2 s waited in the same queue.

**Fix.** [One queue of transfers for each cell](transfer-queue.md), timeouts that follow progress and the link's delay, and no blame for a failure on a link that is congested,
or that most of a platform shares.

**Tests.** `TestBurstOfPushesCompletesOnSlowLink`, `TestFailureOnCongestedLinkIsNoFaultOfThePeer`, `TestProbeAllowsForTheDelayOfTheLink`, `TestCopyFailuresOnCongestedLinkQuarantineNoCell`
and `TestOutageThatCellsShareQuarantinesNone/of_one_backplane`.
