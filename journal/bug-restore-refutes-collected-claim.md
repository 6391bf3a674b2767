# A restore replaced a collected result with the success of another branch

**Found by** the simulation, in restore seed 55.

**How it showed.** A job succeeded, its disk was rolled back, and it succeeded again under a claim. The ledger collected and acknowledged the second result. After a restore and further rollbacks, the task had the outputs of the first.

**Cause.** A collected result keeps the ancestry of its claim. The restore therefore took it for a claim that may never have been adopted, which a copied version of another branch refutes.

**Fix.** An earlier success does not refute a collected result: the ledger would not have issued that epoch after acknowledging it. An earlier checkpoint still does, since the ledger refuses such a result only after it is stored.

**Tests.** `planner.TestRestorePrefersACollectedClaimToTheSuccessBeforeARollback`.

**Cost.** None.
