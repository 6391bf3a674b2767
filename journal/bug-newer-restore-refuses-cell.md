# The restore of a newer source refused a cell for good

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A platform was out of contact from before the upgrade until the servers were lost. The operator restored a backup of 0.4.0, and then the newer archive. That refused the platform's cells, and advised emptying their disks.

**Cause.** The backup had no [ledger id](bug-recreated-cluster-deletes-data.md), so its restore drew one, which those cells saved. The archive had the id from the upgrade, and could not tell the other from that of a recreated cluster.

**Fix.** An id that is drawn after a restore is negative. Any ledger that was restored later takes a cell with such an id.
Withholding the id from cells was not chosen, since the same file names their shard.

**Cost.** A cluster that is created again with the same keys, and is then restored from its own backup, takes such cells too.

**Test.** `TestNewerBackupTakesTheCellThatHasJoinedTheRestoreOfOneWithoutAnID`.
