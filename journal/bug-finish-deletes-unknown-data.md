# The finish of a restore deleted data that its source merely lacked

**Found by.** An independent test of the operator's tools, as a part of [another bug](bug-recovery-ignores-archive.md).

**How it showed.** After a restore from an older source, `backup finish` made the cells delete the outputs and artifacts from after it. A newer archive could then bring back the tasks, but not their data.

**Cause.** A cell took the absence of a record for a decision.

**Fix.** An id is the sequence that created its record, so each restore records the range of sequences that it skips. A cell keeps an object with such an id for the retention of objects, where the next inventory finds it.

Nothing reserves that space. A cell deletes all such objects, and logs that, once its schedule may write more than the disk has free. Reserving it in the ledger would need a size and a record for each, and could stop a full cell for a week.

**Cost.** That space, one small setting for each restore, and one `statfs` for each schedule update while a cell keeps such an object.

**Tests.** `TestNewerBackupFindsTheDataThatAFinishedRestoreHasLacked`, `TestObjectOfALostHistoryIsKeptForTheRetention`, `TestObjectOfALostHistoryYieldsItsSpaceToTheSchedule`.
