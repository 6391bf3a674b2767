# A restore adopted a version whose only cell had died

**Found by** an independent test of restore, as a regression of [another fix](bug-restore-discards-last-copy.md).

**How it showed.** Two cells had joined since the backup. A job's cell died while its unacknowledged version was being copied. The task adopted that version, and lost an output that it had committed before the backup.

**Cause.** Each cell that the backup lacked counted as a disk that might have lost a copy, so the version passed for an acknowledged one. Nothing checked that its holder was still connected, although its death is the usual reason for a failed copy.

**Fix.** Only a cell whose disk differs from the backup's counts, and only while a holder of the version is connected.

**Cost.** An acknowledged version is discarded if two of its three disks are lost, and the third cannot be copied because it is unreachable. So it is if the copy fails for another reason, and the backup lacks those two cells.
That remains the known issue `restore-discards-last-copy`. The attempt to adopt such a version caused this bug: the inventories equal those of an unacknowledged version, and an unreachable holder cannot be told from a dead one.

**Test.** `TestRestoreKeepsTheCheckpointIfTheCopyOfAnUnacknowledgedVersionFails`. The expected failure is `TestRestoreKeepsAnAcknowledgedVersionWhoseLastCopyIsUnreachable`.
