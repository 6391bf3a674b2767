# Failed copies blame the link

**Problem.** With its crosslink down, or at 1 Mb/s, a degraded cell moved none of 20 jobs of 2 MB in 45 s, although three neighbors were idle. Failed copies also
quarantined the healthy cells of that platform.

**Quarantine.** A series of failures now needs one within the cell's platform. Holders are normally remote, so no neighbor would ever be asked. After a remote failure
the replacement is therefore a neighbor. A cell that is alone on its platform is never quarantined for copies. Its platform counts as isolated instead, which keeps new jobs with data away.

| Evacuation | Outcome |
| --- | --- |
| Always hand off to one neighbor | Not built. Every small job would lose its acknowledged handoff, which widens `large-handoff-has-one-copy`. |
| Always hand off to two neighbors | Not built. The state crosses the backplane twice, which doubles the time of every evacuation. |
| Fall back after a failure | Not enough: a slow link never fails. |
| Fall back after a failure, or when the moves fall behind the backplane's rate | Chosen. All 20 jobs moved in both cases, in one run of each on real processes. |

The planner has no measured rate of a crosslink, so it compares the moves that have ended with their time on the backplane. A slow disk can therefore look like
a slow link. That costs the bytes already sent, and a handoff that is acknowledged later. Link plans should replace this estimate.

A neighbor does not fetch the acknowledged checkpoint before such a handoff, because its holders are beyond the same link.

**A link that has failed unnoticed** still cost the grace time of 5 s, since the planner cannot tell it from a slow disk. Neither can a transfer, whose receiver may wait seconds for its schedule.
A failing cell therefore first opens a bare TCP connection to each member of a chain, which that host's kernel answers, and reports the move as failed after 0.5 s.
Behind the packet proxy, 20 jobs of 2 MB left in 4.26, 4.14 and 4.10 s, against 9.48, 9.45 and 9.35 s in alternating runs. The target is 4.2 s. With a working crosslink of 40 ms, no probe failed, and all jobs went to other platforms.
At a round trip of 1.2 s, they went to the neighbors. Only the copies of the first second are probed, or such a link could never evacuate a cell without neighbors.
A shorter grace time was rejected without a run, since every slow disk would then lose its acknowledged handoffs. So were periodic probes, which every cell would pay for. Behind a backplane proxy, as in the simulator, the grace time remains.

**Timeouts.** The stall timeout was restarted by each read above TLS, which returns only whole records of 16 KiB. Twenty transfers on 256 kb/s need 10 s for one.
It is now restarted by bytes on the socket, and extended by six times the handshake's duration. An upload's frame had 10 s in all; it now has as long as the receiver sends heartbeats.
