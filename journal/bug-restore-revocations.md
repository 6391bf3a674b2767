# A restore revived revoked tokens

**Found by** an independent test of operations, and a review of the known limits.

**How it showed.** A token that was revoked after the backup worked again: always if no credentials survived, and otherwise if the first server changed its directory before the others started.

**Cause.** Every copy of the directory got the same gap, so one automatic change made the backup's copy as new as a surviving one. Without a surviving copy, nothing knows the revocations.

**Fix.** A surviving copy gains 4,096 revisions for each change that the backup lacks. A directory from the backup alone skips key generations, which
invalidates every token until a surviving copy replaces it. If there is none, all tokens must be created again.

Invalidating certificates likewise would disconnect every agent whose inventory the restore needs. But each node has the list of revoked nodes, and now
returns it with each check of its credentials. A code that is keyed by the authority authenticates the list, so no node can revoke another. An agent
checks as soon as it sees a restore, and a renewal keeps a certificate's generation, so a revoked node gains nothing by being first. A revocation that no
node had learned, which takes up to a minute, is lost.

**Test.** `TestAutomaticChangesAfterARestoreDoNotOvertakeASurvivingDirectory`, `TestRestoredServerAdoptsOnlyAuthenticRevocationsOfEarlierCertificates` and `TestRestoreWithoutSurvivingCredentialsRevivesNoRevocation`.
