# A restored stage read an earlier producer

**Found by** reading the fix of [an empty input](bug-restore-empties-input.md).

**How it showed.** In a planner test, a producer was submitted again only after the backup. Its stage resumed from a checkpoint with the outputs of the
backup's task of that name. A stage whose failed attempt was to be retried could also run without its expired input.

**Cause.** A version did not record which tasks it had read, so the restore bound inputs by request ID.

**Fix.** A version's label has the highest id among its producers, which suffices because a later submission has a higher id. A stage that differs from
it, or whose input is gone, adopts its outputs and its outcome. If it is still unfinished at `backup finish`, it fails, and cannot be requeued.

**Tests.** `TestStageDoesNotResumeWithAnEarlierProducerThanItHasRead`, `TestLiveStageResumesOnlyWithTheProducerThatItHasRead` and `TestStageWithARetriedResultDoesNotRunWithoutItsInput`.
