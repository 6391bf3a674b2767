# Every attempt ran on the one faulty cell

Found by an independent test of failures that other schedulers have had. One of six cells failed each large write, and 10 of 30 tasks used all five attempts there.

**Cause.** Only a restart that counts as no attempt avoided its cell. After a failed attempt the search was the ordinary one, and the failure had just freed that cell.

**Fix.** `avoidFailedCell` excludes the cell for 5 s, if another is eligible. That alone fails on a busy fleet, where the faulty cell is the only free one, so a
second failure in a row excludes it for 10 minutes. Both periods are at most a quarter of the task's slack.

**Cost.** A job that fails by itself may move its checkpoint, or wait for a busy cell while its own is free. At first only the last cell was remembered, which [was a bug](bug-retries-alternate-between-cells.md).

**Tests.** `TestRetryTakesAnotherCellAtOnce` and `TestRetryWaitsForABusyCellAfterTwoFailuresOnTheFreeOne`.
