# A recreated cluster deleted the data of the first

**Found by.** An independent test of restores, on real processes.

**How it showed.** A cluster was created again with the same keys, and its agents restarted. They joined it, and deleted every checkpoint and output, which a restore of the first cluster would have needed.

**Cause.** A cell deletes what its schedule omits, and no ledger had an identity. [The earlier fix](bug-agent-of-earlier-cluster.md) compared a sequence that only a running agent remembers.

**Fix.** A ledger takes the time of its first registration as its id. An agent saves the id and the shard before it applies a schedule, and names them in each registration. Another ledger refuses the cell, with two exceptions:

- The directory shows that the platform was retired or moved after the cell had joined. That is an operator's move, which has drained the data.
- The ledger was restored, and the cell's id may have been drawn after the backup. A backup from before the first registration has no id.

An id in the directory would not do: it is installed again with the keys. Moving the data aside instead of refusing the cell would hide the mistake, and nothing would account for the space.

The archiver had the same gap. Once the new ledger's sequence had overtaken the archive's, its commits were appended to the first cluster's generation. The archive now has each shard's id too.

**Cost.** One synced file on each agent, written once. A cell of a recreated cluster needs an empty data directory even if it stores nothing. An agent that has not run since the upgrade has no id yet.

**Tests.** `TestRecreatedClusterDeletesNoDataOfTheFirst`, `TestAgentOfAnotherLedgerIsRefused`, `TestBackupWithoutALedgerIDTakesTheCellsOfItsLostPeriod`, `TestArchiverBeginsANewGenerationForARecreatedCluster`.
