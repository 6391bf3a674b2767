# A restore ran a failed job again

**Found by** a review of [an earlier fix](bug-restore-discards-uncopied-result.md), which covered only successes.

**How it showed.** A job failed its last attempt, and the servers were lost before its result was captured or copied. After the restore it ran again, beyond `max_attempts`.

**Cause.** A cell captured only a fenced success, and the shard had only successes copied. A failure could not be adopted safely, because its label did not say whether a full disk may have caused it.

**Fix.** A failure is captured and copied like a success. Its label has that suspicion, and such a failure with one copy is retried, as the planner would have done.

**Cost.** One field of the label. The inventories also wait for failed jobs. The job still runs again if the copy fails, as a success does.

**Tests.** `TestRestoreRerunsAFailedJobOnlyIfThePlannerWouldHave`, `TestInventoryFollowsTheCaptureOfAFencedFailure`, `TestLabelOfAResultHasTheSuspicionOfItsCell` and `TestRestoreCopiesAndAdoptsAVersionThatOnlyItsCellHolds`.
