# Restarts and snapshots

## A wiped follower

It took 122 s for 2.6 GiB. A snapshot was a stream of rows: the sender decompressed each block, the link carried the rows uncompressed, and one goroutine of the receiver
encoded and compressed them again.

| Option | Verdict |
| --- | --- |
| Compress the stream, and build tables on several goroutines | Not built. It spends cores on both sides to recreate files that exist. |
| Ingest the sender's tables | Impossible. Pebble ingests only tables without sequence numbers. |
| Send a Pebble checkpoint, and replace the database | Kept |

Without a write-ahead log a checkpoint is what a crash would leave, so the receiver opens it as it opens any store. One rename commits the installation, and
`TestCrashDuringInstallationOfFilesLeavesEitherStore` crashes at each write of it. Rows had the advantage that the sender verified every block, so damage could not spread.
The sender therefore still verifies them, beside the transfer. Rows remain for backups, which should not depend on Pebble's formats, and for replicas of 0.1.0.

Three sets of five machines each ran both builds, at 20,000 requests a second with a million waiting tasks. The tunnels between them differ fourfold in speed.
The newer build's load had no pinned task on the first and the third set.

| | First set | Second set | Third set |
| --- | --- | --- | --- |
| Plain TCP, afterwards, MB/s | 201 to 203 | 53 to 55 | 52 to 66 |
| 8aa8782: store, and time until active | 807 MiB, 9.8 s | 1,050 MiB, 36.5 s | 935 MiB, 28.0 s |
| The same in MB/s | 86 | 30 | 35 |
| Files: store, and time until active | 777 MiB, 6.1 s | 616 MiB, 14.2 s | 772 MiB, 16.8 s |
| The same in MB/s | 133 | 45 | 48 |
| Files: the transfer alone, MB/s | 163 | 53 | 57 |

The transfer is at 80 to 100% of its link. The remaining 1 to 2.5 s are the log that grew during it.

With larger stores, on one set of machines where plain TCP reached 46 to 52 MB/s, the builds alternated:

| | Store, GiB | Transfer, MB/s | Active after, s |
| --- | --- | --- | --- |
| 8aa8782 | 2.5, 2.7, 3.1 | 35, 36, 39 | 90, 96, 97 |
| Files | 2.9, 2.9, 3.3, 3.6 | Unknown, 54, 69, 57 | **Over 95**, 57, 52, 78 |

The first run ended before its snapshot was installed, with no error in any log. We had not recorded its progress, so we cannot tell a slow link from a stall. The last run's staged files grew evenly.

## All servers restart

A million tasks took 9 to 11 s, and the goal is 3 s. One goroutine encoded each task again, indexed it in the ledger, and passed it to the planner. Then the log was read, and up to 96 MiB of it replayed.

| Change | Its own gain |
| --- | --- |
| The stored encoding becomes the live one, and the ledger's indexes are filled by six goroutines | The ledger's serial CPU time fell from 1.9 to 0.6 µs a task |
| The planner observes the tasks in order of time | Its serial CPU time fell from 10.5 to 2.9 µs a task, with the fluid plan |
| A flush after 24 MiB and 2 s, not only after 96 MiB | A quarter of the replay at 20,000 requests a second; not timed apart |
| The log is read during the load, and a server opens its replicas concurrently | Not timed apart |
| A registration decodes only the cell's started tasks | Not timed apart. It had decoded every waiting task of the fleet, just as the first requests arrived |

The order matters because the planner's trees are keyed by time. In order of id, each of a million far reservations took a random path through three of them.
Sorting costs a second decoding, on other cores.

All three servers were killed at 20,000 requests a second, with a million waiting tasks. Three sets of five machines each ran the three variants, in different orders.

| Variant | Ready after, s | Of which one server's load, s | p99 of the next 12 s, ms | Unanswered |
| --- | --- | --- | --- | --- |
| 8aa8782 | 8.1, 8.1, 7.9 | | 38, 63, 34 | 0 |
| 4fe34eb | 5.6, 6.1, 6.6 | 4.1 to 4.6 | 139, 1,032, 248 | 0 |
| The same, with the heap's next pages faulted in by other threads | 5.7, 6.5, 7.1 | 4.6 to 5.4 | 308, 1,186, 931 | 0 |

That missed the goal by half. The worse p99 was not the restart's: its pinned tasks searched full platforms for a preemption ([full-load.md](full-load.md)).
We expected page faults to matter, because these machines take 2.4 s to touch a fresh GiB, but faulting ahead gained nothing.

## From 6 s to under 2

A profile of one load showed 28 s of CPU time and 4 GB of allocation for a state of 1 GB, and the planner's 2.9 µs a task on one goroutine.
The roofline is the work that no design avoids: reading 190 MB of rows (1 µs a task), decoding them once (1 µs), two hash insertions (0.5 µs), the timelines (1 µs), and touching
0.6 GB of fresh memory (1.5 s). That is 5 s of CPU time, or 0.6 s on 8 cores.

| Change | Its own gain |
| --- | --- |
| Three ranges of the table are read at once, tasks are decoded into reused memory, and each timeline is built in one sweep | Allocation fell from 1.9 GB to 0.1 for decoding, and from 0.7 to 0.4 for timelines. Without the next row the load still took 4.2 to 4.7 s, because the planner's pass is serial |
| A reserved task that cannot start yet is **dormant**: it is counted, by three goroutines, and gets its waiter a minute before its start | With the first row, the load fell from 4.2 s to 1.5 to 1.7 s, CPU time from 28 to 12 s, and the heap from 970 to 560 MB |
| Unflushed tasks are loaded from the change feed, instead of getting their rows first | Opening the store fell from 0.2-0.7 s to 0.1-0.3 s |
| Replicas elect a leader while they load, and it passes to the first that has loaded | With the previous row, ready after 1.6 and 1.9 s instead of 3.8 and 4.1. One of the three machines took twice as long as the others, and the election had waited for it |
| Queued tasks are dormant too. The load queues the 32,768 most urgent, and each tick 256 more | A million queued tasks load in 0.6 to 0.7 s. With every waiter built during the load, a million reserved ones took 4.2 s |

The last row has a price. For some seconds the plan lacks the least urgent part of a long backlog, so estimates are early and requests share the loop with that work.
Timelines and tenants' usage are complete from the start, so no promise depends on it. Critical, started and dependent tasks, and those with a timer within a minute, are never dormant.
They take the serial pass, so a million of those would still need 4 s.

The replica with the longest log must win the election, and it is often the one that led before. So a loading replica may be elected, never becomes ready, and transfers the leadership, as one with a wrong clock does.

In three alternating runs the shard was ready after 1.54, 1.60 and 1.56 s, against 9.5, 7.8 and 10.4 s for `8aa8782`. With a million queued tasks it took 1.27, 1.10 and 0.98 s, and the p99 of the next 10 s was 360, 503 and 369 ms.
We did not separate the part of that tail that the new waiters cause from that of a full fleet.
