# During an upgrade, an input of many files stalled its task

**Found by** an independent test of an upgrade.

**How it showed.** A task read 3,000 small outputs that only cells of 0.1.0 held. It took 34 and 55 s, against 3 s with upgraded holders. Nothing was lost, and downloads and repair were not affected.

**Cause.** [The server's relay](bug-holders-of-earlier-release.md) took one call for each file. Each call read the ledger, connected to a holder and opened the whole tree there. A task may have 100,000 outputs.

**Fix.** A call also returns the files that follow the requested one. The same task took 12 s beside other load on its cores.

**Cost.** Two fields. An earlier server or agent still takes one call for each file. [An interrupted fetch](bug-interrupted-relay-stalls.md) did too.

**Tests.** `TestRelayedInputReadsConsecutiveFilesInOneCall` and `TestServerRelaysOutputsToTheCellOfTheirConsumer`.
