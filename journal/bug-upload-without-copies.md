# An upload stored nothing

**Found by** an independent test of operations.

**How it showed.** An artifact was deleted after the backup. After the restore its upload succeeded, and its download gave `data_loss`.

**Cause.** A record with the same digest counted as complete, with or without copies.

**Fix.** The upload replaces a record that has no copy, and keeps its pin. While inventories are due it is refused with `resource_exhausted`.

**Test.** `TestUploadReplacesAnArtifactWithoutCopies`.
