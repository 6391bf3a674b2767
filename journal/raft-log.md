# The Raft log: a write-ahead log of our own

## Problem

A decision waits for one sync on the leader and one on a follower, in parallel. Earlier
measurements on this class of machine put etcd/raft on a raw file at 0.9 ms (p50) and 2.0 ms
(p99) at 400 commands a second, and on Pebble at 1.1 and 5.8 ms. The latency target is below the
Pebble figure, so the log had to be close to a raw file. It also had to run on an injected file
system for the simulation, and to tell a torn tail from other damage.

## Options

| Option | Why not |
| --- | --- |
| Pebble | p99 of 5.8 ms; its background goroutines would also make a seed irreproducible |
| etcd's `wal` | Needs the etcd server module, has no indexed reads and no file system interface |
| hashicorp/raft-wal | Calls itself experimental |
| tidwall/wal | No checksums |

None of these was measured again here. `internal/consensus/wal` is about 450 lines.

## Zero-filling without recycling

A sync that grows a file also commits metadata. The usual cure is to preallocate and zero a whole
segment in the background, or to recycle old ones. Both need a goroutine, and recycling leaves old,
valid records beyond the tail, which complicates the question of where the log ends.

Instead the writer appends 1 MiB of zeros to a small frame whenever it reaches the end of the file, in
the same write and sync. Frames of 128 KiB or more are simply appended. `BenchmarkAppend`, three
alternating runs, microseconds for one synced append:

| Frame | Plain append | Zeros written ahead |
| --- | --- | --- |
| 512 B | 311, 294, 322 | 174, 173, 153 |
| 4 KiB | 519, 439, 410 | 188, 183, 205 |
| 256 KiB (never filled) | 752, 598, 742 | 742, 728, 774 |

## Recycling after all

At 80,000 tasks a second, a trace showed each deletion of a segment taking 13 to 35 ms, and a sync beside it stalling for 13 to 23.
Most frames were also small enough to get zeros, which doubles the bytes written. A script imitated three replicas on one disk,
each appending 80 kB every 2 ms. It ran twice on each of four idle machines; ms for one synced append:

| Obsolete segments are | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| Deleted | 0.38 to 0.70 | 3.8 to 7.0 | 11 to 28 |
| Renamed and overwritten | 0.29 to 0.37 | 0.6 to 1.1 | 0.9 to 2.7 |

On a fifth, contended machine the p99 fell only from 5.8 to 4.0 ms, and on a busy one we saw no clear gain and at first dropped the idea. End to
end the gain is within the noise of that busy machine. At 60,000 a second, alternating, the p50 was 6.6, 5.6 and 6.1 ms before and 4.8, 8.5 and 4.7
after; the p99 was 26, 23 and 17 before and 17, 29 and 17 after.

The old records were a real hazard. A record's checksum did not cover its position, so a torn write could have put a new frame header before an
old record of the same length. A tenant could also have planted frame headers for a future segment. Every checksum now starts from a random
salt in the segment's header.

## Torn tail or corruption

One write is one frame, and is synced before the next begins. So an invalid frame is a torn write only
if no valid frame header follows it. A header's checksum covers its own segment and offset, so that a
copy of one inside a payload does not count. Damage to the very last frame cannot be told from a tear.
It is a rollback by one write, which the restart rule handles anyway (see `restart-rule.md`).

The log never truncates or rewrites. After a restart or a failed write it starts a new segment, whose
header records the valid length of the previous one. That one mechanism also covers a failed `fsync`,
after which Linux may have dropped the dirty pages, and a full disk, which is retried without a restart.

## No event loop

The goroutine that has an input runs the node under a mutex; only the disk and each connection have
goroutines. A change of the commit index alone is not written. With three replicas in one process, on
one disk, over plain TCP (`go test ./internal/consensus -bench Commit -benchtime 3s`, one run on a
nearly idle machine): 0.90 ms p50 and 1.37 ms p99 at 400 entries a second, and 388 MB/s with 16 entries
of 256 KiB in flight. That matched the raw-file figure, so a channel-based loop was not built for comparison.
