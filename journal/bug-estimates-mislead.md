# Most tasks that the mission calls unlikely still finish (open)

**Found by.** A review of the work on speed: on the mission with 48 cells, 300 tenants, 4 hours at a time divisor of 15 and seed 31, the share of correct warnings had fallen from 0.51 in 0.4.0 to 0.40.

**Wrong guess.** The new shorter plan for a task that has waited too long was thought to be the cause, because the first estimate did not foresee it. A trace of the warned tasks that started showed otherwise:
87% of them began on lent power, with a median wait of 40 to 80 s by tier. Since 0.4.0, which was not traced, rejections have fallen from 10,200 to about 8,600 while the warnings stayed. The plan does not count lent power.

Each row is one run of the evaluator for each seed. Runs of nearly equal code differ by up to 0.01 in goodput.

| Variant | Seeds | Correct warnings | Warned rejections | Accurate estimates | Goodput |
| --- | --- | --- | --- | --- | --- |
| Neither change | 31 to 34 | 0.39, 0.25, 0.36, 0.38 | 0.62, 0.55, 0.64, 0.57 | 0.34, 0.40, 0.40, 0.32 | 0.727, 0.712, 0.741, 0.723 |
| The plan selects a task for its shorter plan | 31 to 34 | 0.42, 0.25, 0.36, 0.38 | 0.63, 0.53, 0.65, 0.57 | 0.33, 0.41, 0.40, 0.32 | 0.709, 0.709, 0.734, 0.723 |
| Borrowed power is a rise of the supply after half of the mean duration | 31 to 34 | 0.44, 0.28, 0.41, 0.41 | 0.62, 0.52, 0.56, 0.58 | 0.35, 0.39, 0.37, 0.31 | 0.725, 0.708, 0.739, 0.719 |
| The same after an eighth | 31 | 0.50 | 0.53 | 0.31 | 0.707 |
| Waiting work counts by its predicted duration; and power | 31 | 0.42; 0.40 | 0.63; 0.61 | 0.33; 0.33 | 0.717; 0.720 |
| **Only the decision foresees the shorter plan** | 31 to 34 | 0.39, 0.26, 0.35, 0.39 | 0.62, 0.55, 0.65, 0.57 | 0.33, 0.40, 0.40, 0.32 | 0.734, 0.708, 0.736, 0.718 |

Counting borrowed power only trades false warnings for missing ones, at a small loss of goodput. Which waiter borrows depends on its size and its cell's lenders, which one divisible budget does not model.

**Kept.** The decision states the window of the shorter plan, which is true of the single task and selects nothing. The figures still count such a window as a warning, since they add the declared duration to its start.

**Tests.** `TestTaskWithSimilarJobsIsUnlikelyOnlyIfItsShorterPlanIs` passes. `TestEstimateCountsThePowerThatBorrowersPassOn` is expected to fail.
