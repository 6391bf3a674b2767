# A restore revived an old limit

**Found by** an independent test of operations.

**How it showed.** A task of 1,000 W was booked on a cell whose limit had fallen to 500 W after the backup.

**Cause.** The backup's limits counted as current, and a publisher does not repeat an acknowledged cut.

**Fix.** An inventory has the limit that the cell senses, which caps the ledger's until the next publication. Clearing the limits was rejected,
because the fleet would idle until each publisher's next refresh. A cell senses neither a forecast nor `degraded`, so those stay as in the backup until then.

**Test.** `TestRestoreHoldsACellToTheLimitThatItSenses`.
