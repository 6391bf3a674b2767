# Balancing shards by measured load

## Problem

The hash gives equal shards equal shares, so the slowest machine sets the cluster's rate: 15 servers decided [3.3 to 4.8 times](scale-out.md) as much as 3.

## The signal

| Option | Verdict |
| --- | --- |
| The busy time of the loop | Small batches make a lightly loaded loop look busy, and a shard that waits for its followers looks idle. Not built. |
| The server's CPU time | It misses a slow disk, and what the host withholds. Not built. |
| The share of time in which submissions wait, in the shard's queue or in its leader's pool | Chosen. It is the symptom, whatever the cause. |

## The steps

The leader of shard 0 collects that saturation every second, and acts after 8 s above 0.7, which outlasts the backlog of a failover. It moves a leader if the server
leads other shards too and a follower's server leads little. Otherwise it moves a sixth of the slots to shards below 0.4, with the existing protocol. If every shard is
saturated nothing moves, so one tenant's flood causes no copying. Slots do not return by themselves: a move copies up to 30 days of request IDs, and a daily peak would
repeat that. A shard keeps at least half of its share, since its platforms get the other shards' tasks only by overflow.

## Result

`bench/uneven -n 4 -r 40000 24 25,26 27`: three shards, of which one server has a third of a core and the other two share two. The host was busy, and the data was in memory.
Thousands of decisions a second in each period of 12 s, in three alternating runs.

| | First | Second | Third | Fourth |
| --- | --- | --- | --- | --- |
| `8aa8782` | 12.5, 7.9, 10.8 | 9.5, 6.5, 8.9 | 10.3, 8.2, 7.9 | 8.7, 10.2, 9.1 |
| Balanced | 5.3, 7.2, 6.0 | 9.1, 12.0, 11.3 | 11.0, 14.3, 9.6 | 13.3, 13.9, 11.9 |

The slow shard went from 341 slots to between 173 and 229 in two or three steps. The first period is slower than in `8aa8782`. It has the first copy, a slower core and a
[throttled](admission.md) pool, and we did not separate those. In one run the balancer later gave 28 slots back to the slow shard, when another one was saturated.

## What a move costs

Those runs moved slots after 8 s. On separate machines that was too eager. A closed loop always queues at the slowest shard, so the others look idle even when they are nearly saturated too.
Thousands of decisions a second over 20 to 60 s, one run each:

| Cluster | Without the balancer | Moves after 8 s |
| --- | --- | --- |
| 3 servers, of which one lost a tenth of its time to its host | 76 | 60 |
| 3 other servers; 8aa8782 had 120 there | 120 | 116 |
| 15 servers | 433 | 418 |

Steps followed each other after 18 to 36 s, and lowered the rate while they lasted. So slots now move only after 30 s of saturation, and leaders still after 8. A leader also moves while its shard's preferred
server is down, which the first version skipped. `TestLeaderLeavesASaturatedServerWithoutAnOperator` shows a move on running servers.

## Backups

A backup copies the shards one after another, and fails if the slot table changes meanwhile. The balancer at first asked every server whether it served one. A backup that began just after
the answer, or whose server was too busy to answer, was still aborted at its end.

| Option | Verdict |
| --- | --- |
| Let the backup span a move, and repair the pointers at the restore | Right for one move. After two, a former home can keep a pointer to a task that the backup lacks, and a resubmission could run twice. Not built. |
| Retry the backup | It repeats all of the work, and can lose the race again. Not built. |
| A lease on shard 0, which every move checks on the directory revision that it commits on | Kept. It also covers `umbra cluster rebalance`, and a crashed backup blocks moves for 30 s. |

Waiting work does not change shards; [sharding.md](sharding.md#uneven-shards) has the measurements.

## 15 servers against 3

Each pass first ran five separate clusters of three on the 15 machines at once, and then one cluster of 15, with eight streams a server in both. Jobs take 2 s, 1% are pinned, and 15,000 requests a shard are outstanding.
The figures are thousands of decisions a second over 20 s, counted by the servers, without the promise check. Builds alternated.

| Seed | 8aa8782: 3 servers, mean | 15 servers | Ratio | 6a715c6: 3 servers, mean | 15 servers | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 301 | 144 | 610 | 4.2 | 138 | 626 | 4.5 |
| 302 | 146 | 640 | 4.4 | 134 | 580 | 4.3 |
| 303 | 138 | 530 | 3.8 | 118 | 539 | 4.6 |

The goal of 4.5 in every pass is missed once, and the better ratio is no gain: 15 servers decide as much as before, and 3 decide 4 to 14% less. We did not find out why. Against single clusters of three the
ratio ranges from 3.9 to 5.6. The slowest machine still sets the rate, and no slot moves within so short a pass. With 32 streams a server at 15 and 8 at 3, a rehearsal gave 3.5, so the size of a client's messages matters as much.
