# A restore dropped the shortening of a deadline

**Found by** an independent test of upgrades.

**How it showed.** A task without data got an earlier deadline after the backup. After the restore it had the original one, and ran past the confirmed one.

**Cause.** A shortening is repeated only after the last inventory, since a later update may replace it. The task had started by then, the update did not fit its reservation, and that refusal was ignored.

**Fix.** Such a task loses its cell and takes the update, as if it had not been placed. It is then planned again, or rejected.

**Cost.** It loses the work since the restore. As before, a task without data may start, and so may finish, before the last inventory.

**Test.** `TestLostDeadlineStopsATaskThatHasStartedSinceTheRestore`.
