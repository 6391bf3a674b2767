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
| A Bloom filter of all history in memory | Its memory and its rebuilding follow history, not live state, so it was not built at first. It is now: 2 to 8 bytes a task, built in the background. A lookup went from 11 µs to 0.6. |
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
The first figures of
[shard-speed.md](shard-speed.md) and [scale-out.md](scale-out.md) were measured with 16.

### With the filter

Lookups no longer pay for a deep level 0, so we tuned again. `BenchmarkStore` now offers 100,000 tasks a second that
end after about 2 s. Each column is six variants at once on a loaded machine, one run each, in µs of CPU a task.

| Variant | First run | Second run |
| --- | --- | --- |
| Threshold 4 | 23.6 | 26.3 |
| Threshold 4, large values in blob files | | 25.0 |
| Threshold 16, at most 32 files | | 24.5 |
| The same, with blob files | | 21.7 |
| Threshold 16, each file within one table | 20.3 | |
| The same, flushing at 64 MiB | 20.2 | |
| Threshold 8, files within tables, memtables of 128 MiB | 20.0 | |
| Threshold 32, files within tables, a base level of 64 MiB | 19.4 | |

The feed was half of all compaction: 1,359 MB for 3 million tasks, and 152 MB once its files held nothing else and could
be moved. Pebble never merges files that it moves, so a quiet store would collect several tiny ones every 15 s. Files
therefore end with their table only while flushes are due to their size. We chose that, with threshold 24 and at most 36 files;
this exact combination was measured only end to end. The limit on files is what ends the pile-up above, and
`TestChainOfOverlappingFlushesIsCompacted` fails with threshold 16 alone.

The rest follows the number of rows, four a task. Keeping young tasks out of the live table would halve it, at the price of a
second recovery path through the feed. It was not built.

A soak of 30 minutes followed, at 3,000 tasks a second on 640 cells with a retention of 60 s. For 16 minutes the leader
went from 315 to 374 MB resident, with at most 42 files in its store. Then other work starved the machine, and the shard
did not answer for 75 s. The leader's memory peaked at 1,363 MB, fell to 474, and rose by about 85 MB a minute to the end, while
its heap in use was 187 MB. That is the rate of `khugepaged`, which was filling the partly freed huge pages again. The server now
forbids huge pages far beyond the heap in use. The followers ended at 351 and 364 MB, and each replica's disk stayed between 430 and
800 MB from the tenth minute. The soak was not repeated with that fix. A program that kept one page of each MiB after a burst
of 1.6 GB stayed at 64 to 65 MiB for three minutes with it; we did not run that program without it.

Memtables of 128 MiB made a lookup take 98 to 172 µs. Pebble charges memtables to the block cache, and they
had displaced the Bloom filters. The cache is now sized for the most memtables that can exist. The same cliff
returns when the filters of a shard's history outgrow the cache, which by estimate is at 50 million tasks.

## Overload

150,000 requests a second were offered for 20 s, with retries after 1 ms, on a machine so busy that the shard
decided 4,300 a second in one run and 16,100 in another. A cut of 640 cells committed in 220 ms and in 62 ms.
The leader stayed under 1 GiB, and the promise check found nothing. We did not establish how soon latency
returns to normal: the generator was still retrying its backlog when the probe ran.
