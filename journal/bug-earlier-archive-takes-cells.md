# The archive of an earlier cluster took over the cells

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** A cluster was created again with the same keys and empty cells. Later, the first cluster's archive was restored by mistake. It registered the cells, and the restore of the right archive then refused them all.

**Cause.** A restored ledger accepted every id between its own and the time of the restore, which includes that of each later cluster. The exception was for cells that had stored the id of a restore without one.
An agent then replaced its stored id with the ledger's.

**Fix.** An agent keeps the first id that it has stored for a shard, so the exception is not needed, and is gone. Only a backup without an id, from before 0.5.0, takes any cell.

`cluster recover` also refused such an archive only after it had forced the replica, which then did not start. It now compares the ids first.

**Cost.** A cell that first joined after the restore of such a backup is refused by a later restore of the history from before it. It keeps its data.

**Tests.** `TestAgentOfAnotherLedgerIsRefused`, which required the wrong acceptance and now requires the refusal, and `TestAgentKeepsItsFirstLedgerIDOnEachShard`.
