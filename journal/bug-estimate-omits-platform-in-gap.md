# An estimate omitted the free power of a platform in a gap

**Found by.** A tester who followed the manual as a tenant.

**How it showed.** A task of 100 W with a day of slack was "unlikely to run" on an idle fleet, 20 s before the contact at which it ran.

**Cause.** The plan's supply has only the power that becomes free. A special case covered the first wave of tasks that named the platform.

**Fix.** The free power of cells in a gap is a rise of the supply at their contact, for every pool. The special case is deleted. A pool reads its cells at most every 250 ms.

| `contacts`, seeds 1 to 8, in the evaluator | Before | After |
| --- | --- | --- |
| Accurate estimates | 0.46 to 0.53 | 0.55 to 0.64 |
| Correct warnings | 0.42 to 0.54 | 0.64 to 0.75 |
| Warned rejections | 0.79 to 0.84 | 0.77 to 0.87 |
| Mean goodput | 0.827 | 0.827 |

**Tests.** `TestEstimateCountsTheFreePowerOfAPlatformInAGap`, `TestTasksBeyondTheFreePowerOfAPlatformInAGapWaitForTheFirstOnes`.
