# A held clock step stalled its shard, or was followed too early

**Found by** an independent test of the [fix for a majority's clock error](bug-majority-clock-error.md).

**How it showed.** Two of three clocks were an hour ahead. If one of those two servers crashed, the other two had no ready leader: a regression of that fix. If one paused for 17 s, or lost its link to the third,
it followed the step and rejected waiting tasks.

**Cause.** Only wall clocks confirmed each other, and the survivors' wall clocks differed. Each replica also knew only the contradictions that it had sampled itself, and counted time without samples as time without one.

**Fix.**

- A peer that holds a step confirms a wall clock that agrees with its trusted time. The server with the right clock then leads, for as long as that majority lasts.
- A pong carries the remaining hold. The receiver counts it from its ping, so passing it back and forth never extends it.
- After a pause or a partition, a replica waits 5 s for the missing voters before it follows a step forward.
- During a hold, a peer that has just started, and so reports no step, does not count as having followed it.

**Cost.** One field in the pong, which earlier releases ignore; they still follow a step after 15 s. While a voter is down, a correction forward can take 5 s longer. A voter that no stepped server reaches for 15 s counts as stopped.
Holding the step for a stopped voter was rejected: one that died during a true correction would keep the shard behind for the whole size of the step, which can be years.

**Tests.** Those in `internal/consensus/held_step_test.go`.
