# The restore of an older backup deleted artifacts that the newer one had

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The operator restored an old backup, finished, and then restored the newer archive. Every copy of an artifact was gone in two cases.

| The artifact | Cause | Fix |
| --- | --- | --- |
| Was incomplete at the backup, and its copies had moved since | Cells keep only the ids that the backup lacks, and the ledger counts no copy of an incomplete artifact | The restore adds the ids of its last 4,096 incomplete artifacts to those that cells keep |
| Had passed its expiry, and only a later task pinned it | The restored ledger lacked the pin | An artifact that a cell lists after its expiry gets a new retention |

Completing the upload from an inventory was not chosen: a cell of another shard can have other content under that id. Nor was renewing every artifact, which would double the storage of a steady ingest.

**What remains** is part of `restore-forgets-later-work`: a pinned artifact whose own expiry falls between the two restores.
The tester also read that a cell counts bytes which it has already written when it decides whether jobs need the space of kept data. That errs in favor of the jobs, and was not changed.

**Cost.** Artifacts that would have expired during the outage stay for another retention. The setting with the lost ids grows by 8 bytes for each incomplete artifact.

**Tests.** `TestRestoreHasCellsKeepAnArtifactThatWasIncompleteAtTheBackup` and `TestRestoreRenewsAnArtifactWhoseCopyHasOutlastedItsExpiry`.
