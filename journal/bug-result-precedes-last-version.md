# A result below another execution's point never committed

**Found by** the simulation, in restore seed 113051378. The restore had no part in it.

**How it showed.** A cell was rolled back twice, and so ran a granted epoch twice. The ledger recorded a point of the later execution, and the disk with the earlier one's result then returned. The cell repeated its exit report without end, and the task never finished.

**Cause.** A result need not continue the recovery points, so it was not fenced. But its sequence was below the task's last version, so every report was refused.

**Fix.** The task collects such a result under its next epoch.

**Cost.** None.

**Test.** `TestResultThatPrecedesThePointOfAnotherExecutionIsCollected`.
