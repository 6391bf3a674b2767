# A forced recovery replaced the replica with another ledger's archive

**Found by.** A review of the ledger identity. A server test confirmed it.

**How it showed.** A cluster was created again with the same keys, and later recovered with the first cluster's archive. The command succeeded, and the present ledger's tasks were gone.

**Cause.** The keys show only that two copies have the same authority. The replica lacked the archive's last transaction, so it counted as the older copy, and was deleted.

**Fix.** The comparison of the two copies refuses different [ledger ids](bug-recreated-cluster-deletes-data.md), by the rule that a cell's registration uses. The archive's directory is now saved only after it.

**Limit.** Without a replica there is nothing to compare. The cells then refuse that ledger, and keep their data.

**Test.** `TestRecoveryRefusesTheArchiveOfAnotherLedger`.
