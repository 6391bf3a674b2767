# A checkpoint costs what has changed

**Problem.** Beside rsync, restic and borg, a41727b4 sent 7 to 8 bytes for each changed byte of a SQLite database, never compressed a raster,
and resent 600 MB for an insertion of 1,000 bytes. [The earlier verdict](fewer-bytes.md) against deltas rested on states of 30 MB, whose chunks are small.

## Result

`bench/checkpoints/compare.py` on a backplane of 1 Gb/s, with rsync 3.5.0, restic 0.14.0 and borg 1.2.4. All systems saved the same directory in one run, on a host with
load averages of 40 to 140, so only the bytes are reliable. Generated states have 2 GB. They were in tmpfs, except for the 128 files. The raster and the 128 files were run again after the others.

| Bytes sent for each changed byte | Umbra | rsync | With 4 KiB blocks | restic | borg | Target |
| --- | --- | --- | --- | --- | --- | --- |
| SQLite, 1% of its pages | 0.20 | 2.12 | 0.42 | 14.0 | 19.2 | 0.4 |
| Raster, a window | 0.50 | 5.15 | 1.24 | 6.77 | 7.92 | 2.5 |
| Weights, a small step of each | 0.58 | 0.93 | 0.93 | 1.00 | 0.93 | 0.6 |
| Log, 1% appended | 0.32 | 0.20 | 0.38 | 0.19 | 0.21 | |
| Insertion of 1,000 bytes, in MB | 0.50 | 0.31 | 3.91 | 0.22 | 0.28 | 1 |
| 4 KiB in 128 files, in MB | 0.55 | 0.03 | 0.03 | 0.66 | 1.72 | |
| Real: the EPSG database, 8 MB | 0.42 | 0.41 | 0.33 | 1.51 | 3.12 | |
| Real: a GeoTIFF of the geoid, 210 MB | 0.54 | 0.95 | 1.00 | 3.93 | 7.22 | |
| Real: a perceptron with Adam's moments after one more epoch, 52 MB | 0.80 | 0.94 | 0.94 | 1.00 | 0.94 | |

| Share of a first copy that is sent | Umbra, over all runs | rsync | restic | borg | Target |
| --- | --- | --- | --- | --- | --- |
| SQLite | 0.27 to 0.33 | 0.20 | 0.20 | 0.20 | |
| Raster | 0.38 to 0.45 | 0.62 | 0.66 | 0.77 | 0.55 |
| Weights | 0.86 | 0.92 | 1.00 | 0.92 | |
| Log | 0.22 | 0.19 | 0.18 | 0.17 | |
| Real GeoTIFF | 0.52 to 0.56 | 0.81 | 0.94 | 0.82 | |

- Really trained weights miss 0.6. An epoch changes far more bits than the generated step, and the moments change entirely.
- Every copy sends its whole manifest, which is 0.5 MB for 2 GB. That is nearly all of the insertion and of the 4 KiB, and 0.03 of the log.
- Text takes more than with the peers because a stream gives up Zstandard when it lacks CPU time, which it did on this host.
- In the first run, rsync and restic sent nothing for the raster, and so kept a wrong copy: tmpfs had not updated the time for a store through `mmap`. Umbra trusts no time there. The generator now sets it.

### Repeated at 699470c5

One run of `compare.py --states sqlite raster weights insertion`, on three cores of a busy host with the data in memory. The 128 files ran afterwards on a disk, with Umbra alone.

| | Umbra | rsync | With 4 KiB blocks | restic | borg | Target |
| --- | --- | --- | --- | --- | --- | --- |
| SQLite, for each changed byte | 0.20 | 2.12 | 0.42 | 14.0 | 19.3 | 0.4 |
| Raster | 0.50 | 5.15 | 1.24 | 6.74 | 7.78 | 2.5 |
| Weights | **0.61** | 0.93 | 0.93 | 1.00 | 0.93 | 0.6 |
| Insertion, in MB | 0.52 | 0.31 | 3.91 | 0.43 | 0.30 | 1 |
| A raster's first copy | 0.44 | 0.62 | 0.62 | 0.67 | 0.77 | 0.55 |
| MB read for a local point after 4 KiB in 128 files | 17 | | | | | 50 |

The weights miss their target in this run, and met it with 0.58 in the first. A stream chooses its filters by the time that it waits, and three cells shared three cores here, which is the likely cause. Each [encoding by itself](#numbers) gives 0.59 or 0.61, so the target has almost no margin.

`time_clients.py` with 1 GB on the same cores, in three alternating rounds: Python took 0.98, 1.09 and 1.15 times the command line's time to upload, and 0.75, 0.86 and 0.69 times to download. The target is 1.3.

## Scattered writes

| Option | Judgement |
| --- | --- |
| Chunks of 4 KiB | Not built. The manifest of 2 GB would have 16 MB, which is 0.8 for each changed byte of the database. |
| The XOR of a whole chunk with the holder's previous one | Built first. It needs the base on the sender, which deletes that version with its next local point. So it would have failed for the partner copies that need it most. |
| The sender keeps the partner's version | Not built. A replica would hold up to four versions, and reserves two or three. |
| **The receiver sends a hash of each 4 KiB of its base, and the sender uses the XOR where it still has the base** | Chosen. The hashes add 0.2% of each requested chunk. Without the base, a changed block costs its compressed size, as with tuned rsync, and weights cost as much as their first copy. |

## Insertions

| Option | Judgement |
| --- | --- |
| Fixed offsets | 600 MB are sent, and 2 GB stored. |
| rsync's rolling search on the wire | Not built. Each of 15,000 new chunks would need its digest, a request and a base, which is 1.5 MB, and every holder would store 2 GB again. |
| Content-defined chunks | Measured as restic and borg, and not built. They send 0.2 to 0.3 MB, but take 4 to 5 s of CPU time for the file, against 1.3 s for Umbra's whole checkpoint on a cell. When all weights change, every boundary moves, so no chunk has a base at its offset. Every stored chunk of a running job would change at the upgrade. |
| **Fixed chunks, realigned where the previous ones now start** | Chosen. It sends 0.5 MB, stores a few chunks, and costs nothing for a file that keeps its size. It misses a file with an edit in nearly every chunk, as content-defined chunks of that size would, and edits whose sizes cancel. |

The first alignment searched for the middle chunk whenever that was not at a neighbor's shift. After a deletion of 2 MB from 9 MB, it spent its budget on chunks that no longer existed, and stored 1.5 MB.
It now first approaches the edit from both sides with reads of 1 KiB, and stores less than 48 kB.

## Numbers

Each step alone, at 200 MB:

| Encoding | Raster | GeoTIFF | Weights, first | Weights, a step |
| --- | --- | --- | --- | --- |
| S2 or Zstandard, as in a41727b4 | 1.0 | not run | 1.0 | 1.0 |
| Byte planes, and the XOR with the base | 0.55 | 0.58 | 0.86 | 0.59 |
| Also the differences within a plane | 0.41 | 0.52 | 0.86 | 0.61 |

Starting a slow link with the filters, instead of after eight frames, lowered small deltas: the GeoTIFF's from 0.92 to 0.54, and the EPSG database's from 0.77 to 0.42.

The filters double the CPU time of a copy of weights, from 1.4 to about 2.8 s for 400 MB. A periodic copy of a job that takes recovery points always pays that, because the planner has found bandwidth scarce. At 7.5 W
a core, it is about 25 J for each GB on each cell. Any other transfer pays only with time that it would wait.

**A wrong guess** was that waiting means a slow link. At 10 Gb/s on a saturated host, streams waited for their receivers' CPUs, turned the filters on, and took 1.6 to 4.2 s for weights, against 1.0 to 1.8 s.
On a fast backplane they now need 16 times the wait, and the CPU time is as it was. A requested checkpoint of weights at 10 Gb/s therefore sends 1.0.

## Reading what changed

A local point after a change of 4 KiB in 2 GiB of 128 files reads 18 MB on all cells together. The acknowledged checkpoint after it reads 6.5 GB, as it must.
`TestRecoveryPointSkipsStoredChunksAndCheckpointReadsThem` bounds the partner's reads.

One large file is still read whole, because no way to learn its dirty blocks is certain:

| Option | Why not |
| --- | --- |
| `cachestat(2)` | Tried. It showed 512 dirty pages after a write, and none after the writeback, which the kernel may begin at any time. |
| A reflink, and a comparison of the extents | Exact, but ext4 refuses `FICLONE` (tried). XFS and Btrfs were not available. |
| Soft-dirty bits | They cover the mappings of one process, and not `write(2)`. Not tried. |
| fanotify's pre-content events | They need `CAP_SYS_ADMIN`, and stop every write for a round trip. Not tried. |

The [planner prices](measured-saves.md) that read by the pause that it causes.

## Copies on one cell, and Python

A declared output was in the state directory, in the outputs directory and in a pack. Its program has exited, so the second is now a hard link, and it takes twice its size.
An output that a running job stages must still be copied.

Python sent file content as Base64 in JSON. It now uses Connect's binary encoding for the three calls that carry content, with a codec of 100 lines, since the client has no dependencies.
`bench/checkpoints/time_clients.py` with 1 GB, three alternating rounds at a load average of about 120:

| Python's time for each second of the command line's | Upload | Download |
| --- | --- | --- |
| JSON | 1.7, 1.7, 3.1 | 2.1, 0.9, 2.7 |
| Binary | 1.07, 1.25, 1.25 | 0.65, 0.75, 0.55 |

**Shared image layers were not built.** An image is one archive, so two with a common layer are still stored and sent twice. The store shares no chunks among objects, and a cell's cache holds flattened trees.
Sharing needs an artifact for each layer, with pins, retention and storage reservations that follow an image's manifest, and an overlay of the layers in the sandbox.
