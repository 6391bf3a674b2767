# The maintenance of a whole platform stranded its jobs

**Found by** an independent test of the operator's tools.

**Symptom.** 13 of 16 jobs were still on their cells 10 s into a window that all 16 cells shared.

**Cause.** Each cell's drain assumed that it had the whole backplane.

**Fix.** The lead also covers the data of the platform's other cells, back to back before their own windows.

**Cost.** Such cells stop taking work earlier.

**Test.** `planner.TestDrainLeadCountsTheCellsThatShareTheBackplane`.
