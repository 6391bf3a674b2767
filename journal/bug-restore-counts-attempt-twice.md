# A failure that a restore had counted used a second attempt

**Found by.** Reading, for [the collection of failures](bug-fence-discards-failure.md). A planner test confirmed it.

**How it showed.** A task with two attempts was `FAILED` after one. Its cell had been out of contact until after `finish --force`.

**Cause.** The restore counted the failure from a copy of its result. The cell then offered the same failure, and its collection counted it again.

**Fix.** The restore notes in the task's fence that it has counted a failure, and a collection under that fence uses no further attempt. Voiding the fence would also refuse that instance's last point.

**Test.** `TestFailureThatARestoreHasCountedUsesNoSecondAttempt`.
