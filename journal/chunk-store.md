# The chunk store: packs for each object, and what "verified" costs

## Problem

A cell must hold the checkpoints of hundreds of tasks, store only what changed, prove that a copy is on
its disk, and cost nothing while idle: 640 agents share 8 GiB.

## One directory for each object

A store for the whole cell, with one index, would deduplicate across tasks. It would also need that
index in memory or in Pebble, reference counts that survive a crash, and an argument that no tenant can
learn from a fast upload what another has. Task states are unrelated, so the gain is near zero. With one
directory for each object, a release is a directory removal and the index is loaded from the packs'
trailers for each operation. This was decided on paper; the other design was not built.

Manifests are in the version file and not among the chunks. That file is also what a sender offers, and
a version without new chunks needs no pack. The price is that every version carries its whole manifest;
see the last section.

Deletion takes no lock that a transfer could hold for minutes. A release only unlinks version files.
Packs are swept by whichever operation closes the object last, so a transfer can rely on every chunk
that it has seen.

## Chunk size

Bytes sent for each byte rewritten, manifest included, when 6 of 64 unaligned extents change
(`BenchmarkCheckpoint`, 20 versions; these counts do not depend on load):

| Fixed chunk size | 20 MB state | 64 kB state |
| --- | --- | --- |
| 4 KiB | 1.096 | 5.03 |
| 16 KiB | 1.073 | 10.71 |
| 64 KiB | 1.210 | 10.69 |
| 256 KiB | 1.823 | 10.69 |
| 1 MiB | 3.975 | 10.69 |

With 1 MiB chunks, a state that is 10% dirty costs 0.4 of a full copy, twice the target for an
evacuation. The cost is one chunk for each range plus 32 bytes for each chunk, so the best size grows
with the square root of the state. The first rule aimed at 8,192 chunks with a floor of 16 KiB, which
sent a 64 kB state whole every time. The square-root rule gives 4 KiB, 16 KiB and 512 KiB for 64 kB,
20 MB and 20 GB.

The size is chosen for the tree, not for the file: 20 GB in files of 20 MB would otherwise have 1.2
million chunks. Holes do not count toward it, unless the manifest would pass 2 MiB. Content-defined chunking was not tried. It helps when bytes are inserted, and job state
is mostly overwritten in place or appended to.

## Change detection

Size and modification time, as rsync compares them, miss three kinds of write: one in the same clock
tick, one whose `write` call set the time and is still copying, and a store to a mapped page that is
already dirty. The last is the dangerous one, because databases do it all day and the time may then
never change. Writing a file's pages back before reading it write-protects them, so the next store
faults and sets the change time. `TestCaptureDetectsStoreToAlreadyDirtyMappedPage` covers it.

Writeback would double the disk traffic of a file that is rewritten constantly. So a file that changed
in the last 1.1 s is neither written back nor cached, and is simply read again.

Linux offers an unprivileged process no list of a file's dirty ranges, so one changed byte costs a hash
of the whole file. Letting the synthetic driver name its dirty extents would have improved the
benchmarks and no real job, and was not done.

## What a receipt covers

Reading a file back after `fsync` only reads the page cache, so the store evicts it first. Rereading the
chunks that a version shares with older ones is a harder choice. Without it, a chunk that rotted
yesterday is in today's "verified" copy. With it, the last delta of a 20 GB move reads 20 GB on each
holder while the job is paused. Versions of up to 64 MiB are reread whole: that was 24% of the CPU
samples of a 20 MB checkpoint. Larger ones rely on the scrub. A rule by elapsed time was rejected,
because it would sometimes expire inside a pause.

## A miss: many files

One `commit-output` of 2 kB, median of 15, on a shared machine with a load of about 35:

| Outputs that the job already has | 0 | 1,000 | 10,000 | 50,000 |
| --- | --- | --- | --- | --- |
| Milliseconds | 30 | 63 | 288 | 934 |

Each commit scans the tree, and sends and checks the whole manifest. A manifest for each directory, as
Git has, would make that proportional to the change. It is not built; a job can commit up to 10,000
outputs at once instead.
