# A restore that waited for a cell ended a follower of logs

**Found by** an independent test of restore, as a regression of [another fix](bug-restore-shows-undone-failure.md).

**How it showed.** A restore waited over 30 s for an inventory. `task logs --follow` failed, and never printed the later lines.

**Cause.** The stream ended at any error of the task's lookup, which is `unavailable` for that whole wait, so the client's retry timeout passed.

**Fix.** That refusal has a type, and a follower's stream stays open through it. Any other failed lookup still ends the stream, so that the client tries another server.

**Cost.** None.

**Test.** `TestRestoreWithholdsWhatAnInventoryMayChangeUntilAForcedFinish`.
