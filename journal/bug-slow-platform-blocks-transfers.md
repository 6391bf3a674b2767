# One slow platform blocked a cell's transfers to healthy ones

**Found by.** An independent test of the [transfer queue](transfer-queue.md), before its release.

**How it showed.** One of four platforms had a crosslink of 200 kb/s, and a cell had 30 results of 2 MB. Ten later results of 100 bytes, whose holders were all healthy,
had not committed after 60 s.

**Cause.** The cell had one window for all peers. The slow platform's late bytes halved it to 2, and two transfers to that platform then filled it for minutes.

**Fix.** The monitor records which peer sent the late bytes. Congested, responsive and unmeasured peers each have a window, and that of the responsive ones never shrinks.
The origin of a chain gets no late bytes from a later hop, so a long-running transfer also counts only for those that share its chain or its congested peer.
The ten results now commit within 1 s, also with 55 large results and six cells a platform.

**Options.** Only the chosen one was built. A window for each peer would not bound the handshakes of a cell whose own link is congested. One for each platform
needs the peers' platforms, which the transport does not know, and misses the later hops.

**Tests.** `TestCongestedPeersLimitOnlyTheirOwnTransfers`, `TestUnmeasuredPeersShareOneSmallWindowDuringCongestion`, `TestSuccessesOfResponsivePeersDoNotGrowTheWindow`
and `TestSlowLaterHopDelaysOtherChainsOnlyBriefly`. All fail under the old rule.

**What it costs.** A cell whose own link becomes congested may have three windows active instead of one, until each peer has sent late bytes, and its long-running transfers are bounded
only for each chain or congested peer. 960 results on a backplane of 1 Mb/s still take 19 s. The mission on 640 cells was not played again.
The delay that lengthens timeouts and excuses failures is still the cell's longest, so one slow platform delays the detection of a dead peer elsewhere.

**Not reproduced.** The same test first reported a slower evacuation of 60 jobs beside a slow platform. In one run each, it took 8 s before this change and 7 s after, under a limit of 12 s.
