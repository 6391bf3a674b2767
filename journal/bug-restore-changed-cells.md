# A restore misjudged cells that had joined or left

**Found by** an independent test of operations.

**How it showed.** `finish` did not wait for platforms that had joined since the backup, whose checkpoints were then deleted. After `finish --force`, repair released real copies in favor of those on retired cells.

**Cause.** The shard awaited only the agents in its backup, and a silent cell stayed durable until the platform timeout.

**Fix.** It awaits every cell, and each platform that the directory assigns to it. A cell that never had an agent therefore needs `--force`.
The backup does not say how many cells a new platform has, so the shard also awaits as many as the agents remember it to have had. A forced finish marks silent cells as lost.

**Test.** `TestRestoreWaitsForAPlatformThatTheBackupLacks`, `TestRestoreWaitsForAsManyCellsAsTheAgentsRemember` and `TestCellWithoutInventoryHoldsNoDurableCopyAfterAForcedFinish`.
