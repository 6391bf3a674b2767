# An archive of small files was refused as too large

**Found by** an independent test of inputs: 100,000 files with 3.5 MB in all failed their task.

**Cause.** Each entry counted as at least 4 KiB against the limit on unpacked bytes.

**Fix.** The limit counts the sizes of files. Whole blocks count only in the [storage that the task reserves](bug-storage-of-unpacked-inputs.md).

**Test.** `TestSmallFilesCountByTheirSizeAgainstTheLimit`.
