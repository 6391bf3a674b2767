# An upload kept a holder that had failed

**Found by.** An independent test of link and disk faults.

**How it showed.** While one of four platforms had no crosslink, each upload or ingest that had a holder there failed at every attempt.

**Cause.** Jobs report their failed and slow copies, and the planner replaces the holder. A server dropped the failed receipts of an upload, so only a holder that was
not connected was ever replaced, and nothing ended a part that waited for a cell without heat.

**Fix.** The server sends the same `ReplicaFailureReport` as an agent: for each failed receipt, and every 5 s while a part waits. It ends a part whose chain has changed.
Only a failed connection on an idle link counts against a cell or a crosslink. A staging cell whose own crosslink is down is replaced too. Any other stays the first
replica, since a new first replica would need every part again.

**Remains.** An origin whose own crosslink is down keeps its file until that returns, unless the shard has ground cells. That spares the ground link.

**Test.** `TestUploadReplacesAHolderThatFails`, `TestUploadLeavesAStagingCellWhoseCrosslinkIsDown` and `TestUploadKeepsItsStagingCellWhenAnotherHolderIsReplaced`.
