# Elections and clocks

## Problem

The gap after a leader's crash must be at most 70 ms, and after a silent partition at most 1 s, with no
spurious election under load or at 80 ms round trips. One timeout cannot do that: a tuned etcd measured
140 ms, and a timeout that short fires on any busy machine.

## Decisions

- **A crash is signalled by the connection reset**, and only silence uses a timeout (700 ms). A false reset is
  harmless, because it only starts a pre-vote that the other replicas refuse.
- **Candidates are ranked**, 20 ms plus two round trips apart. All followers see the reset at once, so random
  delays would have to be long to avoid split votes.
- **Raft's election timer never runs.** The node ticks Raft only while it leads, and calls `ForgetLeader` and
  `Campaign` itself. That was needed for ranking. It also removes the only use of `crypto/rand` that affects
  behaviour, so simulation seeds replay without a process-wide random source and can run in parallel.
- **Timeouts count uptime**: a late tick is credited with at most 50 ms, so a starved or paused replica does
  not blame its peers.
- **Heartbeats and votes have their own connection**, so that megabytes of entries cannot delay them.

Measured with three hosts in one process on loopback (`BenchmarkFailover`, 8 crashes): 6.0 ms median and
6.9 ms at most from the crash to the next commit, which includes the extra round that verifies votes.

On real processes with 640 agent connections the first commit still took 83 to 92 ms. The kernel first frees a killed
server's memory (24 to 35 ms) and then closes its sockets one by one (50 ms), so one follower saw its reset at 24 ms and
the other, which refused the pre-vote until then, at 75 ms. A follower that sees a reset now tells the others. They ping
the leader, and give up on it after two ticks and four round trips without any message. A false reset thus causes an
election only if the leader is stalled at that very moment. [failover.md](failover.md) continues this.

A leadership transfer refuses proposals while it lasts, and Raft resumes accepting them if it times out. The
state machine chains its transactions, so such a hole would void everything after it. A replica is therefore
ready at most once a term, and a transfer that times out ends the term.

A leader first stepped down after a log write of 2 s. That plus an election exceeds the planner's 2 s margin before
a deadline, so it is now 1.2 s. A shorter limit makes a stall of shared storage more likely to look like the leader's
own, so replicas report a slow disk at 0.9 s, and the leader stays unless a majority is healthy without it.

With three hosts and eight busy loops pinned to one core, `BenchmarkCommitThroughput` ran for 10 s at 50 MB/s
without an election.

## Clocks

Checking the leader's clock periodically leaves a window in which a jump reaches the log, and ledger time
never goes back. So the leader does not read its wall clock for ledger time at all. It adds its monotonic
clock to the last offset that a majority agreed with (within 500 ms). Peers' samples are stored as offsets
from the local monotonic clock too, so a local jump is judged at the next tick, without a round trip.

Two cases shaped the rule:

- One of three servers is down and another's clock jumps. Neither has a majority. The one whose wall clock
  still agrees with its own vouched offset stays trusted.
- After a full power loss, the only electable replica may be the one with the wrong clock, because it has the
  longest log. Forbidding it to campaign would deadlock the shard. It campaigns last, never becomes ready, and
  transfers leadership.

A single server is its own majority. [sick-nodes.md](sick-nodes.md) covers a majority that is wrong together.

## Two findings without a history

The checker once reported ledger time 1.5 s ahead, on a host that then failed, and twice a late publication after a restart of all servers. We derived the conditions from the code, and reproduced them.

| Condition | Reproduction | Wrong | Now |
| --- | --- | --- | --- |
| The machine's wall clock steps forward, as after a suspension. The ledger rightly follows it, and the recorder's clock is monotonic | A step of 1.5 s during `umbra bench` gave the same finding for every later commit | The checker's input | The recorder reports the step as `history/incomplete`. The rule is unchanged, and the run still fails |
| One server's clock is up to 1.5 s ahead while its pings take almost 1 s. The sample's uncertainty was added to the tolerance, so it passed for agreeing | `TestSlowSampleConfirmsNoWrongClock` | The product | A sample confirms only a clock that it shows to be within 1 s |
| A thread is descheduled between its readings of the two clocks, which looks like a step | `TestStallBetweenClockReadingsIsNoStep` | The product | The reading is repeated |
| A limit changes during an outage that ends just before the history begins. The publisher's backoff of up to 1 s then ends inside the history, which lists no outage | Three of three runs of `umbra bench` right after such an outage | The checker | Such a publication's 5 s count from the history's start |

The first and the last row match the reports. We cannot exclude that the second or the third caused the one about ledger time.
