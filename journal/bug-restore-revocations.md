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

**Still open,** as `restore-revives-revoked-node`: until another node has returned the list, the revoked one is accepted. No rule can refuse only that node. Take two histories that differ in one
revocation after the backup. The backup is the same, and so is all that the node has to show. A server that has heard from nobody else acts alike in both.
It could refuse every earlier certificate, but then each agent must join again before the restore can finish. To wait for a second node is no proof either: that may be revoked too, or have an older list, and a cluster may have only one.
`TestRestoredServerRefusesARevokedNodeThatConnectsFirst` is the expected failure.

**Test.** `TestAutomaticChangesAfterARestoreDoNotOvertakeASurvivingDirectory`, `TestRestoredServerAdoptsOnlyAuthenticRevocationsOfEarlierCertificates` and `TestRestoreWithoutSurvivingCredentialsRevivesNoRevocation`.

**Second fix.** With [an archive](archived-calls.md), a revocation returns only once it is archived. Without one, each server now asks up to 16 of its agents to fetch the list when it changes; asking all would cause a handshake for each cell at once.
On real processes the first agent had stored a revocation 0.04 to 0.27 s after the command, in five runs, instead of 5 to 31 s in four. Making the command wait for an agent was rejected, since all may be out of contact.
The test is `TestRevocationHasAConnectedAgentFetchTheList`.
