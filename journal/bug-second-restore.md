# A second restore took versions back

**Found by** an independent test of operations.

**How it showed.** After the restore of an older backup and then a newer one, decision versions fell, and agents ignored every schedule.

**Cause.** Counters grew by the backup's age, so the older backup jumped further.

**Fix.** Counters take their values from the clock. They are longer on the wire afterwards. A restore with a clock that is ahead still
puts the counters beyond those of a later one, until real time has passed that reading.

**Test.** `TestRestoreOfANewerBackupAfterAnOlderOneRaisesEveryCounter`.
