# A restore revived revoked tokens

**Found by** an independent test of operations, and a review of the known limits.

**How it showed.** A token that was revoked after the backup worked again: always if no credentials survived, and otherwise if the first server changed its directory before the others started.

**Cause.** Every copy of the directory got the same gap, so one automatic change made the backup's copy as new as a surviving one. Without a surviving copy, nothing knows the revocations.

**Fix.** A surviving copy gains 4,096 revisions for each change that the backup lacks. A directory from the backup alone skips key generations, which
invalidates every token until a surviving copy replaces it. If there is none, all tokens must be created again.

Revoked nodes still return in that case. Invalidating their certificates likewise would disconnect every agent whose inventory the restore needs.

**Test.** `TestAutomaticChangesAfterARestoreDoNotOvertakeASurvivingDirectory` and `TestRestoreWithoutSurvivingCredentialsRevivesNoRevocation`.
