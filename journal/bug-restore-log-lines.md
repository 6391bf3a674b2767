# A restore dropped log lines

**Found by** an independent test of operations.

**How it showed.** A job's lines since its last checkpoint were gone, without a notice.

**Cause.** The restore fenced instances without naming their cells in `unsaved_logs`.

**Fix.** It names the backup's instances. A cell also keeps the logs of any instance that it stops while reconciling, and lists that in its inventory.

**Test.** `TestRestoreNamesTheLogsOfFencedInstances` and `TestInventoryHasTheSensedLimitAndTheInstancesThatARestoreFences`.
