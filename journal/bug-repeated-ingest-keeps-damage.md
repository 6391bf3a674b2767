# A repeated ingest kept the damaged file

**Found by.** An independent test of gaps.

**How it showed.** A staged file was damaged on the cell's disk, and the cluster refused it. The sensor repeated `umbra artifact ingest` with its intact original, and was told "Staged". The artifact was never created.

**Cause.** If the spool had an entry with the same name and digest, `spool.Add` replaced only its request, and deleted the copy that it had just synced.

**Fix.** It replaces the content too. That costs one rename, whereas verifying the old copy would read it.

**Test.** `TestRepeatedAddReplacesADamagedCopy`.
