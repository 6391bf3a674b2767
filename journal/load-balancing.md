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
The ratio of 15 servers to 3 was not measured again, and a move of a leader has run only in a unit test.

## Waiting work does not change shards

A task can overflow only at its first decision. Moving one that already waits is not built. The owner of a request ID never changes, and pointers, imports and
restores all rely on that. A transfer would need a frozen task on the source, an acceptance on the target that continues its versions, and a third commit. Between those neither
shard could reject the task before its deadline without the other, which weakens P4, and a watcher would read one task's versions from two feeds, which endangers P1.
[Eight shards cost 0.3 to 0.5 points](sharding.md#overflow) of goodput against one, which bounds the gain for equal shards.
