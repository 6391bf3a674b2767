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
