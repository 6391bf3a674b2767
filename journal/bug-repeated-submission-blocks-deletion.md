# A repeated submission blocked the deletion of an artifact

**Found by** an independent check of recorded histories.

**Symptom.** `DeleteArtifact` answered "is an input of an unfinished task" while a client repeated the submission of a finished one.

**Cause.** A submission pins its inputs before it is deduplicated. The release of the pin then failed, and that error was ignored.

**Fix.** The deletion releases the new pin too. After three conflicts it fails with `aborted` and the true reason.

**Cost.** Each attempt waits up to 6 s for the lease of the submission.

**Test.** `server.TestRepeatedSubmissionOfAFinishedTaskDoesNotKeepAnArtifact`.

An independent test of the whole system found a second window, between the unpin and the deletion, which refused 4 of 60 deletions. Both are now repeated together (`TestPinBetweenTheUnpinAndTheDeletionIsCheckedAgain`).
