# The shard loop and its store

## One state, held-back effects

The planner decides against uncommitted state, and nothing uncommitted may be seen. The replies that wrote
nothing are the difficult ones: a duplicate, a refusal or a dry run on a deposed leader would reveal stale
state. A read ticket for each would double the messages. But a transaction planned after the command arrived,
and committed in the same term, proves the same thing. So only a turn without any change asks for a ticket,
and under load almost none does.

A follower that cannot apply a transaction stops instead of skipping it. The design was to refuse it, like a
batch from another term. That is only safe if every replica refuses it, and the proposer has accepted it.

## Finished request IDs

Each submission must prove that its ID is not in 30 days of history. That read takes 6 to 10 µs in Pebble,
half of what the loop has for a whole task.

| Option | Verdict |
| --- | --- |
| Read on the loop | Kept only as the fallback for an outdated lookup. |
| A Bloom filter of all history in memory | Its memory and its rebuilding follow history, not live state. Not built. |
| The caller reads first, and notes the store's sequence | Kept. The loop remembers the tasks that finished since, for at least 0.1 s. |

The index key ends with the task's ID. Replicas expire tasks at their own times, so without it a slow
replica's expiry could delete a later use of the same request ID.

## Failures

- Expiry listed one key for each decision version from 1 to the last. A restore makes versions jump by
  millions, so one restored task made a row of 65 MB, snapshots could not be sent, and its history read as
  empty. The audit found it. Both paths now scan the rows that exist, and an expiry row is bounded.
- A pointer expired one retention after its task's deadline. A task can finish later than that after an
  outage, and a retry would then have been decided twice. Pointers now stay for another week.
- On a full disk Pebble retries a flush at once: 14,000 error lines in 70 s. The listener now waits 100 ms.

## Tuning Pebble

`BenchmarkStore`, 4 million tasks, five variants at once on a loaded 32-core machine, one run each. Writing
includes flushes and compactions; the unit is µs of CPU a task.

| Variant | Write | Lookup | Bytes written |
| --- | --- | --- | --- |
| **Level 0 threshold 4 (the default)** | 30.7 | 9.0 | 1,744 |
| Threshold 4, large values in blob files | 29.8 | 8.8 | 1,714 |
| Threshold 16 | 25.6 | 10.5 | 1,626 |
| Threshold 16, blob files | 22.0 | 10.5 | 1,504 |
| Threshold 32, blob files | 21.8 | 14.2 | 1,537 |

We expected the change feed's large values to dominate compaction, and blob files to remove that. They gained
3% alone and 14% with threshold 16 (3% in a repeat on another machine), and the feature is experimental, so
it is off.

Writes run on three replicas and lookups on one, so we chose threshold 16. That was wrong, and a soak showed
it: 3,000 tasks a second with a retention of 60 s. The store leveled off at 350 to 380 MB after 12 minutes, but
the leader's resident memory rose from 345 MB at 7 minutes to 819 MB at 19, with a live heap of only 67 MB.
Opening an iterator for a lookup was 80% of all allocation. Level 0 held 59 files of the expiry table. Each
spans one retention, so it overlaps its neighbors and adds a sublevel, but no key is covered 8 times, and so
nothing was ever compacted. The default compacts at an overlap of 2, and is back. In a repeat of 6 minutes
the leader's memory went from 301 MB at 2 minutes to 327 MB, and those allocations were gone from its profile.
A soak of 30 minutes has not been run to its end. The figures of
[shard-speed.md](shard-speed.md) and [scale-out.md](scale-out.md) were measured with 16.

Memtables of 128 MiB made a lookup take 98 to 172 µs. Pebble charges memtables to the block cache, and they
had displaced the Bloom filters. The cache is now sized for the most memtables that can exist. The same cliff
returns when the filters of a shard's history outgrow the cache, which by estimate is at 50 million tasks.

## Overload

150,000 requests a second were offered for 20 s, with retries after 1 ms, on a machine so busy that the shard
decided 4,300 a second in one run and 16,100 in another. A cut of 640 cells committed in 220 ms and in 62 ms.
The leader stayed under 1 GiB, and the promise check found nothing. We did not establish how soon latency
returns to normal: the generator was still retrying its backlog when the probe ran.
