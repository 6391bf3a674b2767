# A failed sync and a restart damaged the log

**Found by** a review of the documented limits, and reproduced by an independent test.

**Symptom.** After one failed sync, a restart and a later clean reboot, a single server's log was set aside as damaged.

**Cause.** Linux marks the pages of a failed sync as clean. The next process read the frame from the page cache, and its sync wrote nothing.

**Fix.** Opening a log writes its last frame, or the header of an empty segment, again before the sync. No earlier one can be unsynced.

**Cost.** One write at each start.

**Tests.** `wal.TestFailedSyncBeforeARestartDamagesNothing`.
