# A critical task was rejected for storage that it could evict

**Found by** an independent test of inputs. Batch jobs' unpacked inputs held most of three cells, and a critical task needed a copy on each.

**Cause.** A preemption changed one cell, and counted unpacked inputs on the cells of the other copies as taken.

**Fix.** As its last resort, a critical task reserves a window and schedules evictions on those cells too, if that yields enough copies. The victims get their save time. The task
starts at least 1 s later, since only a window reserves storage on other cells. It takes the first cells that suffice, which may not lose the least work. It needs version 3 of the directory.

**Tests.** `TestCriticalTaskEvictsUnpackedInputsFromTheCellsOfItsCopies`, `TestCriticalTaskEvictsNothingIfTooFewCellsCouldStoreItsCopies`.
