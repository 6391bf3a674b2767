# The leader's region

**Problem.** Five servers were in three regions, 30, 120 and 150 ms apart. After the leader's region was cut off for 50 s, the farthest server led for good. The median decision took 290 ms instead of 42.

**Decision.** Each voter reports the round trip in which a majority answers it, and the leader yields to a clearly faster one. A region setting was rejected, since it would be wrong during the outages
that matter. The margin of 20 ms and the 10 s keep a busy host from moving the leader. Clients' distance is not considered.

**Result.** In one run behind a packet proxy, the leadership returned 39 s after the region did, and the median fell from about 330 to 105 ms in the 15 s that remained. Only 10 s of that delay
are intended. The rest was probably TCP's backoff after the cut, which was not confirmed.

**Missed: a pause of 1 s.** Answers paused for 2.3 and 2.4 s in two runs. The three survivors need the farthest server, whose timeout of four round trips is 700 ms. A pre-vote, a vote, its
verification and the first commit then take 120 ms each, so even an election without a rival takes 1.2 s. In the run that was examined it took 2.2 s. Reaching 1 s needs a timeout that does not grow
with the round trip, which would depose a distant leader after one lost packet.

## A shorter timeout

Heartbeats leave every 30 ms, so those that follow a lost one trigger a fast retransmission within about one more round trip. Beyond 320 ms the timeout therefore has only two round trips.
Up to a round trip of 80 ms, where [spurious elections were measured](failure-detection.md), it is unchanged. A lossy link between regions was not measured.

| Timeout of the farthest server | Pause in answers, s |
| --- | --- |
| Four round trips | 1.46, 1.50; beside the next row: 1.51, 1.66, 1.56, 1.56 |
| 320 ms (chosen) | 1.52, 2.34, 1.11; beside the previous row: 1.28, 1.31, 1.54, 1.24 |
| Two round trips at any distance | 1.11, 1.26 |

The target is still missed. The timeout also has five times the peak delay, and was 375 and 530 ms in the two runs that were examined. Four round trips of 120 ms follow, so a client cannot be answered in much under 0.9 s.
In the first, the new leader was ready 0.75 s after that timeout. In the run of 2.34 s, the farthest server won 1.1 s after it, and needed 0.4 s more to be ready. It yielded to a near one 76 s later, about 28 s after the region had returned.
Reaching 1 s reliably needs an election without the verification of votes, which protects against rolled-back disks, and an order of candidates by distance.
