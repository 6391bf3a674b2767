# A leader with a damaged store kept leading

**Found by** an independent test of the replicated core.

**Symptom.** With a truncated table, reads failed on every server. With a damaged MANIFEST or OPTIONS file, no replica could get a snapshot.

**Cause.** Pebble reports neither as corruption.

**Fix.** A short read of a table sets the store aside, and an I/O error restarts the replica. The sender opens each snapshot itself, and sets its store aside if that fails for its content.

**Cost.** One read-only opening for each snapshot.

**Tests.** `store.TestTruncatedTableStopsTheStore` and `store.TestSnapshotOfDamagedMetadataStopsTheStore`.
