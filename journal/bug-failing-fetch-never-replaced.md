# Repair kept a receiver that could reach no holder

**Found by** an independent test of checkpoints.

**Symptom.** One cell could not reach the backplane. A drain of another never ended, and jobs on healthy cells waited in their checkpoint calls for that cell's fetch.

**Cause.** A cell reported a failed fetch only if its own disk was at fault.

**Fix.** It also asks to be replaced once every holder has failed it, for at least 5 s. Waiting for a second round took a minute, since each holder costs a timeout. If the holders are at fault instead, the copy passes to another cell about that often until they work.

**Tests.** `core.TestCellThatReachesNoHolderAsksToBeReplaced`.
