# The leader's region

**Problem.** Five servers were in three regions, 30, 120 and 150 ms apart. After the leader's region was cut off for 50 s, the farthest server led for good. The median decision took 290 ms instead of 42.

**Decision.** Each voter reports the round trip in which a majority answers it, and the leader yields to a clearly faster one. A region setting was rejected, since it would be wrong during the outages
that matter. The margin of 20 ms and the 10 s keep a busy host from moving the leader. Clients' distance is not considered.

**Result.** In one run behind a packet proxy, the leadership returned 39 s after the region did, and the median fell from about 330 to 105 ms in the 15 s that remained. Only 10 s of that delay
are intended. The rest was probably TCP's backoff after the cut, which was not confirmed.

**Missed: a pause of 1 s.** Answers paused for 2.3 and 2.4 s in two runs. The three survivors need the farthest server, whose timeout of four round trips is 700 ms. A pre-vote, a vote, its
verification and the first commit then take 120 ms each, so even an election without a rival takes 1.2 s. In the run that was examined it took 2.2 s. Reaching 1 s needs a timeout that does not grow
with the round trip, which would depose a distant leader after one lost packet. That was not tried.
