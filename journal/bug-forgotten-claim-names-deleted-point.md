# A restored ledger recorded a point that its holder had deleted

**Found by.** The simulation, in restore seed 14001367.

**How it showed.** A task was rejected after the backup, and its cell deleted its point. After the restore and a reset of that cell, the ledger recorded the point.

**Cause.** A cell forgets a record without a write, so the task's claim returned with the next process. The restored task was live, and still took the points of its fenced instance.

**Fix.** After a restore that had every inventory, the ledger records no point of a lost claim from an earlier epoch, since the inventories have listed every version.
To forget durably would have cost a write for each job, and would have raced with the deletion.

**What failed.** Ignoring every reported point from before the restore lost real points in 3 of 800 seeds, because a restore [does not adopt each listed one](ground-truth.md). The narrower rule loses none in those seeds.

**What remains.** After `finish --force`, such a report may be the only word of a real point, so it is still recorded. So is a forgotten point without a claim, if its cell keeps the task's logs.

**Test.** `TestRestoreSeedsThatHaveFailed`.
