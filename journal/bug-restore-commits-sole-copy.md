# A restore committed a stage's only copy

**Found by.** An independent test of the fixes, on real processes.

**How it showed.** A stage finished on board behind its producer, and the servers were restored. The task succeeded with one copy, which nothing repaired until `finish`. The loss of that disk destroyed outputs that the tenant had read.

**Cause.** Such a stage is copied only once its producers have committed. The restore copied a version only to the holders of an earlier one, and adopted a single copy if there was none.

**Fix.** Before the adoption, the restore chooses holders for the stage's newest version, and has them fetch it and repeat their inventories.
Doing so for every version with one copy was tried first. It missed the stage, which is no candidate until its producers are adopted.

**Cost.** The adoption waits for those transfers.

**Still open.** If the fetch fails, the single copy is adopted as before, since the alternative discards a finished result. The tester also saw a running stage stay `PENDING` after the rollback of its only copy, which was not traced.

**Tests.** `TestRestoreCopiesTheResultOfAStageBeforeItSucceeds`. `TestRestoreCommitsNoResultOfAStageThatItCouldNotCopy` is the expected failure. Three other tests now answer the repeated request for an inventory, with the same assertions.

Of 2,000 restore seeds from 105000000, three fail the rule on saved work before the fix (105000176, 105000570, 105001662), and three after it (105000439 and the last two). None was traced.
