# A restore revived an old limit

**Found by** an independent test of operations.

**How it showed.** A task of 1,000 W was booked on a cell whose limit had fallen to 500 W after the backup.

**Cause.** The backup's limits counted as current, and a publisher does not repeat an acknowledged cut.

**Fix.** An inventory has the limit that the cell senses, which caps the ledger's until the next publication. Clearing the limits was rejected,
because the fleet would idle until each publisher's next refresh. A cell senses neither a forecast nor `degraded`, so its inventory also has its last record from before the restore, which the shard treats as a delayed publication.
For that, a cell now gets its record whenever a publication changes its limits, which costs one message each.

**Test.** `TestRestoreHoldsACellToTheLimitThatItSenses`, `TestCellThatWasDegradedAfterTheBackupGetsNoWork` and `TestForecastAfterTheBackupSurvivesARestore`.
