# A delayed call that had changed nothing undid a later call

**Found by.** An independent test of clients and connectors.

**How it showed.** A delayed attempt brought back a deleted schedule and a deleted webhook, and reverted a default.

**Cause.** `tenantstore.ExecuteCall` recorded a call only with its writes. Refusals had the same fault: the delayed attempt of a deletion that had found nothing deleted a later schedule.

**Fix.** It records every final outcome.

**Test.** `TestDelayedAttemptOfAnUnchangedCallUndoesNoReplacement`, `TestDelayedAttemptOfARefusedDeletionSparesALaterSchedule`.

**Cost.** Such a call takes a commit, and an operator's leaves an audit record if it succeeds.
