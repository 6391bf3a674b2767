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

The transfer is at 80 to 100% of its link. The remaining 1 to 2.5 s are the log that grew during it. We did not repeat the run with 2.6 GiB.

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

**The goal is missed by half.** The loss of requests after a restart did not recur with either build. The worse p99 is not the restart's: the fill before it was as slow. Its pinned tasks search
full platforms for a preemption ([full-load.md](full-load.md)), and without them an earlier build had 34 and 41 ms. We did not repeat these runs with the limit on such searches.
Two runs of the third variant, which was dropped, each had one `P2/late_publication`. We did not establish whether that publication began during the outage.

We expected page faults to matter, because these machines take 2.4 s to touch a fresh GiB, but faulting ahead gained nothing. By a profile on another machine, what remains is the planner's 2.9 µs a task on one goroutine, 1.3 s for the ledger's pass before it,
and about 1.5 s for the start, the store's unflushed tasks and the replay. The scan of the store alone, at about 1 µs a task, would allow 2.5 s in all. To get there, the planner must build its
indexes in bulk and on several cores, or take requests before it has observed the tasks that start hours later.
