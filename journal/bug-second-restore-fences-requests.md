# A second restore refused every request

**Found by** an independent test of recovery.

**How it showed.** A backup from before a recovery was restored without credentials, and then one from after it. Reads and submissions were `unavailable`.

**Cause.** A recovery raises the slot table's version and the shards' fences without changing a slot. `RestoreSlots` took the backup's version only if the slots differed.

**Fix.** It always takes the higher version.

**Cost.** None.

**Test.** `TestRestoreSlotsTakesTheVersionOfAnEqualTable`.
