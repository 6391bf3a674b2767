# Trees, read errors and power loss in the chunk store

## Problem

Jobs with unusual trees showed that 0.1.0's costs followed the shape of a tree, not its content. A manifest held every
whole path and a digest for every hole, and `os.Root` resolved every ancestor for each entry.

| Job | 0.1.0 | Now | Change |
| --- | --- | --- | --- |
| 1,000 pages in a sparse file of 64 GiB | 1 GB on each cell | 4,096,000 bytes | Chunks have offsets, and are split at holes. The chunk size ignores holes. |
| 1,500 nested directories, each with a file | A move took 31 s | 0.8 s | A cursor moves between directories by one component at a time. |
| 150,000 hard links below 3,760 bytes of directories | Gigabytes (6.4 GB for 450,000) | 130 MiB peak RSS | An entry has a name and its parent. |
| A hard link to a FIFO or a symlink | Two inodes | One | Format 2 allows it. |

The present figures are one run each, on a development cluster of three cells on a busy machine.

## Decisions

**Two formats are written.** Writing only format 2 would be simpler, but during an upgrade no old cell could hold a new cell's
checkpoints. Format 1 is written whenever it can hold the tree in about the same size, which covers ordinary trees and all artifacts.

**A cursor instead of `openat2` or a stack of descriptors.** `openat2` is one call, but the kernel still walks the whole path. A stack
needs a descriptor for each level and each worker. The cursor ascends through `..` and checks the inode, since a running job may
have renamed the directory. Neither alternative was built.

**`EIO` is corruption only if it lasts.** 0.1.0 treated one `EIO` on a pack's index as a damaged pack, and the next sweep deleted it.
Never treating it as damage would keep a bad sector counted as a copy. It now counts after three failures over a minute without
a success. Independently, a sweep deletes no pack while anything in the object is damaged.

**Power loss is modelled at `fsync` only.** Every test passed with the store's syncs removed. `powerloss.Disk` replaces the sync,
reads the real directory, and builds the images that POSIX allows, so it also sees writes that no interface would intercept. That model
requires two syncs that 0.1.0 lacked: between the renames of packs and of their version, and between the deletion of an object's
versions and of its packs. The journals of ext4 and XFS keep those in order, but nothing promises it. Each costs one directory sync.
In three alternating runs on a busy disk, `BenchmarkCheckpoint` took 14 to 22 ms before and 19 to 23 ms after for 64 kB, and 68 to 81 ms
before and 75 to 105 ms after for 20 MB.
