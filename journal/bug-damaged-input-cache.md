# A damaged cache entry or a truncated archive reached jobs

**Found by** independent tests of the whole system and of the clients. After one byte of a cached input changed on a cell's disk, every later task there succeeded on the wrong content.
A `.tar` file that was cut within an entry's padding unpacked to 49 of its 100 files.

**Cause.** An entry was checked only while it was fetched. Go's tar reader returns `io.EOF` both for the end marker and for a stream that ends before a header.

**Fix.** An entry records a checksum of its tree, which each later job and each peer's read verifies; a damaged entry is fetched again. An archive needs its end marker.
A layer does not, since some builders omit it and the layer has a digest.

**Cost.** A job's start reads all of its inputs and its image once. Jobs that start together share that pass. Damage during a job's run has [its own entry](bug-input-damaged-after-staging.md).

**Tests.** `TestDamagedEntryReachesNeitherALaterJobNorAPeer` and `TestTruncatedArchiveIsRefused` in `agent/inputs`.
