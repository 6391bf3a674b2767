# Damage to an incomplete fetch gave jobs a wrong input

**Found by** an independent test of [interrupted fetches](bug-interrupted-relay-stalls.md).

**How it showed.** The holders of a task input restarted during its fetch, and the consumer's disk truncated, lost or corrupted a finished file. Two consumers read the wrong content, and succeeded.

**Cause.** The next attempt skipped the finished files, and the entry's checksum was computed from what was on the disk.

**Fix.** The entry keeps a checksum of the bytes that it has written to each file. An attempt fetches a file again if it differs. All files are compared once more after the entry's checksum is computed. A difference there is a fault of the cell's disk, and the start is retried.

**Cost.** Each fetch reads its files once more, and so does each repeated attempt.

**Tests.** `TestInterruptedFetchReplacesItsDamagedFiles` and `TestFileDamagedDuringItsFetchIsNotCached`.
