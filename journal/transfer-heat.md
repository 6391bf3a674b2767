# Transfer heat under delays

## Problem

A wave of 80 platforms at 800 tasks a second (seed 7, 400 cells per process, busy CPUs, no fault and no cut) metered one
sample of 1,900.472 W against a heat limit of 1,900 W. The causes below come from reading the code. A later run at `18c4136`
showed the first: a cell at 1,899.999 W shed a job for a push at 28.891 s, had 111 KB metered as 1 W at 28.903 s, and its lower
draw arrived at 28.914 s.

At 100 Mb/s, one watt is 83 KB in a second. A full cell leaves 9.4 W for reception and uses 90% of it, so its margin is 78 KB.
Only a token bucket paced reception, and it knows neither when bytes arrive nor which draw the hardware holds.

| Order of delays | Fix |
| --- | --- |
| A job ends or is shed, and the receive rate rises at once, but the lower draw waits behind the sensor request in flight. | Requests count the highest job heat that the hardware may hold, until it confirms a lower one. |
| Answers are delayed, and then arrive on top of a second at the full rate. Each stream can have 64 KB or more unanswered. | A request waits until it, the unanswered ones and the last second's bytes fit in the free heat. |
| The cell counts its recent bytes, is descheduled while the limiter keeps granting, and then starts a job. | A request is counted first, and then checked under the cell's mutex. |
| A transfer fails, and its unanswered bytes stop counting, although the backplane delivers them. | They count as received at that moment. |
| The simulator's window was ten ticks, so after a stall it added bytes older than 1.2 s to a new draw, and missed newer ones. | The window is exactly one second, and is measured again with each draw. |
| The proxy metered a slice after writing it, possibly long after the agent had read it. | It meters before the write. |

The checker is unchanged.

## Measurements

The same wave on machines of 8 cores with 8 busy loops, three machines for each version, one run of each case on each.
The fixes were measured together.

| Case | `18c4136` | With the fixes |
| --- | --- | --- |
| Runs with `metered_over_limit`, simulator stopped for 0.4 s of every 2 s | 3 of 3 | 0 of 3 |
| Runs with `reserved_over_limit`, in the same runs | 2 of 3 | 1 of 3 |
| Runs with any finding, simulator not stopped | 0 of 3 | 0 of 3 |
| Cold evacuation without busy loops (wire time 24 s) | 24.51 to 24.62 s | 24.57 to 24.61 s |

A [rounded forecast](simulated-limits.md#a-rise-within-a-millisecond) produces such a `reserved_over_limit`.

## Options not taken

- A larger margin, or a fixed delay before a higher rate: any constant loses to a longer stall, and slows every transfer.
- Counting unanswered requests in full. A sender that yields to an evacuation, or a hop that waits for its own upstream, leaves
  requests unanswered indefinitely. They would block the evacuation, and two chains that cross could deadlock. They count
  for at most 75% of the free heat.

## Flow control

Pacing requests left two gaps: stalled streams that answer together, and bytes that nobody requests (handshakes, offers,
heartbeats, and the requests that a sender receives). The second was not rare. At 10 Mb/s a watt is 8 KB a second, or two handshakes.
1,500 small stateful jobs on 12 heat-bound cells broke P2 without any fault.

No protocol closes that gap, because its first message is always unrequested, and no headroom does, because any number of peers may
dial at once. So the agent now sets a limit on its backplane port, in the same message as its jobs' draw, and the port holds back the
rest. A job gets heat from reception only after the hardware has confirmed the lower limit, and has reported that the last second
fits in it. That costs one sensor round trip, and only for an increase into the last 150 W. The meter and the checker are unchanged, and
the port applies whatever limit the agent sets. Requests are still paced, so that the port rarely holds anything and priorities apply.

The limit is never below the bytes of 0.999 W, which is less than the meter's resolution. Otherwise a cell without free heat could
not send its checkpoints away.

| Backplane | `metered_over_limit` findings in 0.1.0 | With flow control |
| --- | --- | --- |
| 100 kb/s | 24 | 0 |
| 1 Mb/s | 24 | 0 in two runs |
| 10 Mb/s | 6 and 14, in two runs | 0 with each of three seeds |
| 10 Gb/s | 0 | 0 |

Goodput stayed at 100% of the bound from 10 Mb/s. At 1 Mb/s it fell to 99.7% and 99.5%, as 3 and 17 of the 1,500 tasks were rejected.
At 100 kb/s the links cannot carry the workload, and neither version finishes it.
