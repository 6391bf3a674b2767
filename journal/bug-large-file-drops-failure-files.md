# One large file dropped the other failure files

**Found by** an independent test of cells. With `debug/*`, a dump of 300 MB dropped the log beside it.

**Cause.** Failure files are staged like outputs, for which the first file over the quota is an error.

**Fix.** A failure file that exceeds the rest of the quota is skipped by its size, without being read.

**Test.** `TestFailureFileBeyondTheLimitDropsNoSmallerMatch`.
