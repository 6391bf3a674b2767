# Overrunning jobs stopped each other in turn for the power of a cell

**Found by** an independent test of quotas.

**Symptom.** Two jobs with `forbid_suspension` declared 1 s and needed 12 s. They were started 27 times, and neither finished.

**Cause.** A stop discarded the overrun, so the job had its class again. It reserved the window behind the other, which that stopped. Evictions for memory did the same.

**Fix.** A job with [a lost overrun](bug-overruns-cycle-under-energy-quota.md) gets no placement that stops or evicts an overrun, and no window that would do so later. It starts when the load is free.

**Cost.** Such a job can wait behind an endless overrun until it is rejected, and can lose its turn to a reserved window. Before version 3 of the directory the cycle remains.

**Test.** `TestJobsThatLoseTheirOverrunsFinishInSequence`.
