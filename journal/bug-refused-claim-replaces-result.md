# The result of a refused claim replaced an acknowledged one

**Found by** the simulation, in restore seeds 104003316 and 104003775 at 09a6f3e1.

**How it showed.** A job had succeeded after the backup. Its cell returned on an earlier disk, and ran it again. After the restore, the task had the outputs of the second run.

**Cause.** A version named its claiming cell only while the claim existed. The second run ended as the cell connected, so the claim was refused before its result was captured. That result then looked like one of an adopted instance, which no earlier version refutes.

**Fix.** An execution that starts under a claim names that cell until the claim is adopted.

**Test.** `core.TestResultNamesItsClaimUnlessThatWasAdopted`. Both seeds pass.

**Cost.** None.
