# A stalled backup blocked its replica's store

**Found by** reading, during an independent test of the replicated core, and reproduced by a unit test.

**Symptom.** While the reader of a snapshot read nothing, the store did not close. The installation of a snapshot waits in the same way.

**Cause.** The snapshot checked for an interruption only between two writes, and kept its iterator meanwhile.

**Fix.** It also checks during a write, releases the iterator, and fails once the write returns.

**Cost.** One goroutine for each MiB.

**Test.** `store.TestStalledReaderOfASnapshotDoesNotBlockTheStore`.
