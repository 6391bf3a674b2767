# Tails during background work

## Problem

p99 should hold through compaction, a follower's catch-up, a snapshot and an evacuation. None had been measured.
`bench/tails` runs each as a phase on one cluster of three servers and 4,000 cells, on one disk.

At 895f614, on a quiet machine, with 30,000 requests a second and 300,000 waiting tasks; three runs of 10 s a phase:

| Phase | p99, ms | Longest gap, ms |
| --- | --- | --- |
| Steady | 112, 153, 143 | 54, 89, 79 |
| A follower is down | 41, 125, 49 | 19, 46, 49 |
| Catch-up by log | 1,585, 2,671, 1,142 | 633, 461, 588 |
| Snapshot | 308, 165, 955 | 200, 107, 1,005 |
| Evacuation | 6,320, 5,161, 1,868 | 684, 573, 294 |

The alternating runs of the new code exceeded a time limit that we had set from the old one, and their output was
lost. A drain under this load took 21 s in a later run, against 6 to 7 s above, which would explain it. So the
figures below come from a contended host and other rates, and **no change has a gain measured side by side**.

## Changes

**Reading the log back.** Raft asks for a lagging follower's whole window of 64 MiB at once. The leader opened the
segment once for each entry, under the group's mutex. It now reads a range with one call, and at most 1 MiB a tick.
An asynchronous read would also hide a cold disk, but adds a second kind of disk work to the node and to the simulation.

That change had a fault, which the audit found. The budget makes `Storage.Entries` return nothing, which Raft's
replication accepts. But Raft also scans the unapplied entries before a campaign, and panics on an empty result.
Entries were evicted once delivered, and Raft counts them as applied only once taken. We had read one caller of
two, and the simulation takes events at once. Eviction now stops at Raft's own applied index.

**Deleting segments** happened between a sync and its acknowledgement, with a directory sync for each file, and up to
64 files after a follower had caught up. It has its own goroutine now.

**Registrations.** A wiped follower costs an election, after which every cell registers again. Timing each step of the
new leader showed a second of steps that took 23 to 154 ms. Copying a cell's schedule decodes all of its tasks, and that
happened after the registrations' time slice, for up to 1,024 cells. The slice now ends at 1,024 tasks. We had
suspected the snapshot's I/O and the planner's first ticks; no log write of the leader exceeded 20 ms, and with
300,000 waiting tasks the ticks take 4 ms.

## Results

20,000 requests a second, 500,000 waiting tasks, 12 s a phase, one run. No promise was violated.

| Phase | p99, ms | Longest gap, ms |
| --- | --- | --- |
| Steady | 15 | 24 |
| A follower is down | 18 | 25 |
| Catch-up by log | 26 | 35 |
| Snapshot, before the bound on registrations | 1,060 | 694 |
| Snapshot, after it (9 s, on tmpfs and on busier CPUs, where the steady p99 was 162) | 112 | 41 |

An earlier run at 30,000 a second with a million waiting tasks, on a host so busy that the steady p99 was 1,120 ms,
had 1,195 ms during the catch-up and 189 ms during the evacuation. A wiped follower was active after 12 s, with a peak
of 1.5 GiB against 1.4 GiB for the same server before; a data directory held about 0.9 GiB. The evacuation was
not measured again, so a p99 of 50 ms is shown for neither it nor the snapshot.

A store of 3.1 GiB of random rows was streamed to another in one process, without load: 17 s to stage, 17 ms to
install, identical content, and 434 MiB resident at the peak for both stores together. A store of that size has not
been sent under load.

## On separate machines

One 8-core machine cannot run this load, so the same phases ran on five: three servers, the fleet and the load. A build that logged every
slow step, write, read and collection, with its time, gave the causes. The machines' stolen time varies from 0 to 60%, so
single runs compare poorly. p99 in ms at 20,000 requests a second with 500,000 waiting tasks, one run each:

| Code | Steady | Catch-up | Snapshot | Evacuation |
| --- | --- | --- | --- | --- |
| f248feb, with 20% of the load's CPU time stolen | 69 | 150 | 711 | 16 |
| No election for a wiped follower | 35 | 112 | 95 | 20 |
| Also read-back outside the mutex, prefaulting, and a faster loop and store | 17 | 17 | 24 | |

An evacuation costs nothing once the agents have their own machine. On a shared one it took four cores and the disk's queue.

**The election.** [restart-rule.md](restart-rule.md) concluded that a wiped disk must cost one, because Raft never lowers a match index. It
need not: a snapshot at or after that index makes it true again. The leader now makes Raft ask for one when a pong shows an empty log.
A snapshot that ends too early falls back on the new term. So does a rollback, for which a snapshot would cost more than an election.
The model already allowed a catch-up within the term.

**The read-back** of 1 MiB held the group's mutex for 8 to 15 ms, in every other tick. It allocated 2 MiB each time, and the slow reads ended with the next
collection, so we took them for first touches of huge pages. Raft now gets placeholders of the right size, and the link's goroutine copies the stored records into its
buffer without decoding them. We preferred that to an asynchronous read, which would still hold 64 MiB in flight in the heap. The simulation
gets loaded messages, so it needed no new kind of disk work.

**Collections** start every remaining spike. An idle mark worker neither steals goroutines nor runs timers, and a trace showed the p99 wait of a runnable goroutine
rising from 0.2 to 1.4 ms. A timer descriptor that sent one worker through the scheduler every 100 µs, on alternate collections, left the median
of a collection's worst latency at 44 to 47 ms either way. It was dropped. [store-writes.md](store-writes.md) has the prefaulting that helped.

That pacing let an overloaded server on one thread peak at 1,571 to 1,854 MiB. We blamed the larger heap goal and scaled it with the
processors, which gave 1,196 to 1,839. The cause was `runtime.GC`, which also sweeps and yields after each span, so the pacer was absent for seconds. It now waits
only for the mark: 955 to 1,099 MiB.

## A large snapshot

Reading the code for this test found a livelock. The leader kept at most 2 GiB of log for a follower. If a transfer outlasted that, the follower needed another
snapshot, and so on forever. The limit now grows by the bytes sent, so any transfer that is faster than the log finishes, and a stalled one holds no more disk. The
entries of the preceding outage no longer count. `TestLargeSnapshotIsNotRepeated` fails without the change.

## Soaks

`umbra bench --platforms 40 --rate 6000 --duration 30m --retention 30s --checked-rate 0` with default settings, on one 8-core machine; MiB, sampled every 30 s.

| Code | Leader's memory, minutes 2 to 5 | Minutes 25 to 30 | A server's disk, from minute 4 |
| --- | --- | --- | --- |
| f248feb | 414 to 440 | 460 to 483 | Rose from 463 to 961 at minute 20, fell to 491, and rose again |
| 91c623d | 407 to 446 | 403 to 452 | 381 to 480, and up to 749 during a compaction |

**Disk.** After 14 minutes the lowest levels held 584 MB of the feed, nearly all that had been written. Its range tombstones had not reached
them. A unit-sized reproduction with random data did not show this, whichever way the feed was deleted. The feed is now excised once its floor is durable.
That first version cancelled every compaction of level 0 at a high rate, which the soak's rate did not show; an excise now waits for one.

**Memory.** The Go heap did not grow. `pmap` showed glibc's arenas, which hold Pebble's cached blocks: a follower had four above 2 MiB after two minutes, with 18 MiB,
and eleven after 26, with 73 MiB. There can be eight for each core. The process now has one. The second row also includes a redesign of the store, and a
10-minute run with only this change was too short to show its own gain (about 355 against 365 MiB).

At 18c4136 the disk's medians stayed within 485 to 517 MiB. Memory is 110 MiB higher, because of prefaulting, and rose by 1.5 to 3.8% from minutes 5-10 to 25-30,
with no trend in the Go heap. We take that for a high-water mark of the prefaulted heap, but have not shown it.

## Restarts with a million tasks

At 18c4136, on five machines, at 20,000 requests a second. A killed leader was ready after 6.8, 9.5 and 7.1 s. When all three servers were killed, they were ready after
9.4, 10.8, 10.1, 10.2, 9.1 and 9.4 s, so **three of six missed 10 s**. The servers opened their replicas in 5.1, 7.6 and 9.1 s, on machines of different
speed, and the election needs all three. One goroutine indexes the records, which takes 2.7 s in `BenchmarkRestart`.

After two of those six outages, the shard decided far less than it was offered. In a profile of one, the loop was saturated: 55% in
`serveAlarms`, nearly all of it `retryStartedTask`, `moveTask` and `findRoom` decoding whole cells, 22% in `captureSchedules`, and 15% in commands. The other was followed
by 50,000 requests a second, which the same machines otherwise sustain; it took four minutes to recover, and 7.2 of 18 million requests went unanswered. The load also
resent 8 to 20 million refused requests in each outage.

Those searches ran in the alarms' queue, ahead of rejections. A planner whose ticks have left required work for 1 s now displaces nothing for a started task,
unless that is critical. In a model with stalled jobs on one full platform (`TestSearchesForRoomDoNotDelayAlarmsWithoutBound`), the longest stretch with due alarms fell
from 4.8 s, beyond the rejection margin of 3 s, to 1.0 s. The total effort hardly changed. A first version compared the oldest alarm with the clock, but a late report
creates an alarm that is already seconds old. The outages on five machines were not repeated.
